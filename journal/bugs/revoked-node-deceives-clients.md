# Clients trust a revoked node

**Open.** Found by a model-run reading of the docs and the journal.

**How it showed.** A client accepts a reply from a node whose credential every node has revoked. With modified code, that node can give it false routes and records, or call its credential revoked.

**Cause.** Clients hold no revocations.

**Why it needs a new feature.** A client knows owners only by their keys, and checks no owner's credential, which saves [25 to 40 signature checks](../credentials.md) in a first booking. A revocation names only the hash of a subject, which may be a member or a node.
So a client can neither select the revocations of nodes among up to 250,000, nor match one with a peer. A new client that reaches the revoked node first would still have no other source.

**Fix to try.** Mark the revocations of nodes, send them with routes, and have a client that holds one check the credentials of its owners.

**Test.** `RevocationScenarioTest#clientIgnoresReplyFromRevokedNode` is expected to fail.
