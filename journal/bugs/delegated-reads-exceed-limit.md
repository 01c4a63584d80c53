# A member's function at the size limit ended as unknown

Found by an independent, model-run test of the commit protocol and the gateway.

**Symptom.** A member's function wrote just under 1 MiB, and read 30 long keys that it could not write. The call was `Unknown` after its whole timeout, on a healthy network.

**Cause.** The limit is on the keys and values that a transaction writes, but `TransactionRequest` also counted the keys with only an expected version.
A delegated request expects the version of each key that was read, so every delegate rejected it as malformed, without a reply.

**Fix.** Only written keys count, as the limit says.

**Cost.** A request can have up to 32 KiB more.

**Test.** `DelegationProgressScenarioTest#readKeysDoNotCountTowardsSizeOfDelegatedRequest`, which failed without the fix.
