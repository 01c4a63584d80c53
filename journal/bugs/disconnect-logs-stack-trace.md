# disconnect-logs-stack-trace

**Found by** an independent, model-run test of the gateway.

**How it showed.** A caller that left before a large event made the gateway log "Self-suppression not permitted", with
a stack trace.

**Cause.** Jetty throws one exception object again for each write after a failure. Closing the JSON generator wrote
twice, and added that exception to itself.

**Fix.** The generator is flushed first, and is closed only after success.

**Cost.** None.

**Test.** `JsonFormsTest.passesOnFailureThatOutputRepeats`.
