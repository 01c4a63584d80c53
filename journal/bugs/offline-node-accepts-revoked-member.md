# A node that was offline accepts revoked members

**Open.** Found by a model-run reading of the docs and the journal.

**How it showed.** A node returns after a revocation, and sends records to the revoked member until it has fetched the revocations. One run on real nodes did not show it; the test drops the messages that carry revocations.

**Cause.** A node serves members before it has compared its revocations with those of a peer.

**Fix to try.** After a start, refuse members until the revocations of a majority of the co-owners are merged.

**Test.** `RevocationScenarioTest#returningNodeSendsNoRecordToRevokedMember` is expected to fail.
