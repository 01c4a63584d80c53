# Clients trust a revoked node

**Open.** Found by a model-run reading of the docs and the journal.

**How it showed.** A client accepts a reply from a node whose credential every node has revoked. With modified code, that node can give it false routes and records, or call its credential revoked.

**Cause.** Clients hold no revocations.

**Fix to try.** Send clients the revocations of nodes, which are few.

**Test.** `RevocationScenarioTest#clientIgnoresReplyFromRevokedNode` is expected to fail.
