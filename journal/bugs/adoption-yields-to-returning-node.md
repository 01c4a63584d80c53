# adoption-yields-to-returning-node

Found by an independent, model-run test of the operator's tools.

**Symptom.** Two of three owners were restored from a backup, adopted, and acknowledged commits. The third returned
with a later epoch. The shard stopped, and a revival moved every commit since the adoption to `set-aside/`.

**Cause.** The adopted owners resumed an epoch that the third had seen end, so their chain was the fork.

**Fix.** An adopted role [waits for every owner](returning-owner-overwrites-commits-after-adoption.md), so it commits nothing while the
third is missing. The advised revival outranks the third's epoch. On real nodes the commits after it stayed, in one run.

**Second fix.** Nodes that took the shard over after the backup are in no adopted store, so nothing waited for them. With `--keep-generation` they
could return, and the adopted chain was then the fork. Now every adoption makes a new generation, which they cannot reach. A network that keeps its invites is
revived instead, and a revival outranks every epoch of the lost chain. `--generation N` refuses the store's own generation, because that was the same option under another name.
Route requests no longer name an adoption, since no client from before it reaches the nodes.

**Cost.** A revival fails every earlier expected version, and an adoption expires UUIDs from a library.

**Not chosen.** An adoption could outrank the chain that it left. A mistaken `--keep-generation` on old copies would then replace a healthy network.

**Tests.** `AdoptionScenarioTest.ownerOfLaterEpochReplacesNoCommit` and `ownersFromAfterBackupReplaceNoCommit`; `AdoptionTest.refusesGenerationThatStoreHasHad`;
`RecoveryCommandsTest.movedNetworkKeepsItsInviteThroughRevival`.
