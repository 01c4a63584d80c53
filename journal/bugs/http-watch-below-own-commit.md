# An HTTP watch could deliver the state before its client's commit

**Fixed.** Found by reading the code, the first case by an independent, model-run test. Neither was shown on real processes.

**How it showed.** In the tests below, a watch delivered a snapshot that lacked a commit which its client had reported.

**Cause.** After a commit that expected version 0, the Java client required version 1. In a restored network, an absent record already reads with a higher one.
The TypeScript client forgot what it had seen when it started the read that replaces an event. If that read failed, it accepted the next connection's event.

**Fix.** In both cases the watch now needs a new read.

**Cost.** One read for each watch of a record that its client creates.

**Tests.** `HttpWatchesTest` and `late-calls.test.ts`.
