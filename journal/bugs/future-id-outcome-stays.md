# Resolving a far-future ID stored an outcome for good

Found by an independent, model-run test of the operator's tools.

**Symptom.** `resolveOutcome` aborted an ID that was dated centuries ahead. No watermark would reach its
receipt.

**Cause.** Only commits checked the date of their ID.

**Fix.** A resolution makes the same check, and is an input error unless the ID has an outcome. The
outbox still resolves its own entries, which the application could otherwise never settle.

**Test.** `ClientEndToEndTest#rejectsIdDatedMoreThanRetentionPeriodAhead`.
