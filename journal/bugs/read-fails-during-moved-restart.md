# read-fails-during-moved-restart

Found in the simulator, by the tests of cloned nodes.

**Symptom.** A majority of the owners restarted at new addresses after an adoption. A read that a new client
started at that moment failed, although its timeout was 20 s.

**Cause.** The shard had no quorum yet. In the traced run its owners resumed after 9.5 s, and a client reaches
them only once a handoff has put their addresses in the route. A call gives up after 8 s without a reply of an
owner ([recovery](../recovery.md)), so the read failed after 9.7 s.

**Not changed.** Both waits are deliberate, and a repeated read succeeds. The error still names the client's
timeout, and not the 8 s.

**Test.** `ClonedNodeScenarioTest.relocatedNodesThatMayBeClonesServeAfterAdvisedRevival` reads once the
route has the new addresses.
