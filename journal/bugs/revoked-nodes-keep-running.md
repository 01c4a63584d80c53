# revoked-nodes-keep-running

**Found by** an independent, model-run test of credentials.

**How it showed.** All nodes ran with one subject's invite, which was revoked. They kept running and committing,
dropped each other's messages so that reads failed, and logged no reason.

**Cause.** As with [expiry](expired-nodes-keep-serving.md), a node accepted its own revocation only from a valid
node.

**Fix.** A node that has stored its own revocation stops 10 s later. It does not stop at once, since it must first
acknowledge the revocation and forward it to nodes that lack it.

**Cost.** None.

**Test.** `RevocationScenarioTest.nodesThatAreRevokedTogetherAllStop`.
