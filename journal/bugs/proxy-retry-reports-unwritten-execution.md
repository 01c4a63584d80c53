# A repeated PUT made a function report an unwritten execution

**Found by** an independent, model-run test, on real processes.

**How it showed.** nginx repeated a member's committed `PUT` at a second gateway, which answered 412. The function reran on its own write, and the call reported
that execution as committed, in 10 of 10 calls.

**Cause.** A version mismatch ended the gateway's call without a look at the receipt. The client looked only after a repeat that it had made itself.

**Fix.** The gateway reads the receipt after the mismatch (`TransactionCall.reportStaleRead`). See [the rule](../execution-results.md).

**Cost.** One quorum read before each 412. Not measured.

**Test.** `ClientContractTest#storesOnlyExecutionOfRepeatedRequest`

**Failed attempt.** The first fix trusted every 412. A second model-run test showed the bug again with a gateway of release 0.3.0. A checked 412 now has `can_rerun`,
and without it the client gets the outcome first (`ClientContractTest#checksOutcomeAfterUnconfirmedStaleRead`).
