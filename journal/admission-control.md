# Admission without a standing queue

This replaces the ageing ranks and the limiter of [waiting for admission](admission.md).
