# running-call-with-older-id-aborted

**Found by** an independent, model-run test of the commit protocol.

**How it showed.** An uncontended function of 9 s, under an ID that was 15 s old, was refused as `ABORTED`: 17 of 200
calls at 2% loss, and 26 of 40 when one node restarted.

**Cause.** An owner that has not seen an ID's lock request counts the 15 s from the ID's creation, and waited at least
2 s. A call that holds no lock renews its ID only every 6 s.

**Fix.** Such an owner waits at least 8 s, which `ReceiptTimers` derives from the interval of `IdRenewal`. An owner
that misses the renewal too is [refused by the others](one-cut-off-owner-aborts-running-call.md).

**Cost.** After a restart, an abandoned ID gets its outcome up to 6 s later. Its locks end as soon as before.

**Test.** `IdRenewalScenarioTest`. `CorrectedClockScenarioTest` now delays its owner for 12 s, since the longer wait
alone would cover 5 s.
