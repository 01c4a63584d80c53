# TypeScript watches sent their client back to a cut-off gateway

**Fixed.** Found by an independent, model-run test, on real processes.

**How it showed.** With two gateways and 4 watches, commits waited 20 s at the gateway that had lost its nodes, and changes arrived up to 52 s late.

**Cause.** Each stream's `disconnected` advanced the client to the next gateway, so an even number of them selected the failed one again.

**Fix.** A watch leaves only the gateway of its own stream, as a request does.

**Cost.** None.

**Test.** `failover.test.ts`.
