# A member's requests may exhaust a delegate's heap

**Open.** Found by a model-run reading of the code.

**How it showed.** It has not. Nine runs on nodes with 256 MiB caused no crash, and the four that logged the heap had at most 100 MiB live.

**Cause.** `DelegatedCall.admitValue` and `BodyExecution.readSnapshot` charge no values once a request is submitted. A session can then hold 16 MiB, and is charged 32 KiB.

**Fix to try.** Charge the values that a submitted request reads.

**Test.** None. No run has reproduced it.
