# adoption-yields-to-returning-node

Found by an independent, model-run test of the operator's tools. **Fixed if the returning node is an owner in the backup, and otherwise open.**

**Symptom.** Two of three owners were restored from a backup, adopted, and acknowledged commits. The third returned
with a later epoch. The shard stopped, and a revival moved every commit since the adoption to `set-aside/`.

**Cause.** The adopted owners resumed an epoch that the third had seen end, so their chain was the fork.

**Fix.** An adopted role [waits for every owner](returning-owner-overwrites-commits-after-adoption.md), so it commits nothing while the
third is missing. The advised revival outranks the third's epoch. On real nodes the commits after it stayed, in one run.

**What is left.** Every owner in the backup is restored and adopted, and nodes that took the shard over after the backup return in
the same generation of the invite. No adopted store names them, so nothing waits for them. The adopted chain is then a fork, and its records
are set aside. A new `--generation` that those nodes never get keeps them out.

**Not chosen.** An adoption could outrank the chain that it left. A mistaken `--keep-generation` on old copies would then replace a healthy network.

**Tests.** `AdoptionScenarioTest.ownerOfLaterEpochReplacesNoCommit`. `ownersFromAfterBackupReplaceNoCommit` is expected to fail.
