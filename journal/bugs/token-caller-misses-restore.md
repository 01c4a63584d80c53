# A TypeScript client with a token did not notice a restore

**Fixed.** Found by an independent, model-run test of a restore under load.

**How it showed.** After the operator had restarted the gateway on the restored network, a client without an invite kept running. Its watches fell, and it saw two values of one version.

**Cause.** A gateway compared only the generation in a caller's invite.

**Fix.** It names its network and generation to any other caller in the header `Quorate-Generation`. The client repeats the first one that comes with [an answer of the nodes](token-client-pins-old-generation.md), and a gateway with another rejects the request before it runs.
A check of the responses alone would let a commit pass with the expected versions of the old network.

**Cost.** After a restore or an adoption, such a client rejects every call until the application creates a new one.

**Limit.** A new client knows no earlier generation, so an application that stores versions across restarts needs an invite.

**Test.** `restore.test.ts`.
