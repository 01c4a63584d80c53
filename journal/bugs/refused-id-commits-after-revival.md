# A revival committed an ID that had been refused (fixed)

Found by an independent, model-run test.

**Symptom.** One of three owners accepts a proposal and is killed. The others abort the ID and are lost. The revival from the first one
applies the writes, and the ID is `committed`. An app that has repeated the payment under a new ID pays twice.

**Cause.** The only owner of a closed shard is a quorum, so its recovery adopted a minority's accept. The same mistake reported an
ID as aborted because a minority had accepted an aborted receipt.

**Fix.** Such an accept commits only if an owner of one of its keys shows the commit. Otherwise the ID is expired and listed.
[revived-accepts.md](../revived-accepts.md) has the options and the cost.

**Tests.** `RevivedAcceptScenarioTest#expiresAndListsIdThatLostMajorityHasAborted`, and `RevivedOutcomeScenarioTest#keepsAbort`.
