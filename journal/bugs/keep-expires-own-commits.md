# `recover --keep` expires committed IDs of the kept branch

**Partly fixed.** Found by an independent, model-run test on real processes.

**How it shows.** One command keeps all shards of a branch. Hundreds of that branch's committed IDs are then `expired`, although their writes are present. No ID applies twice.

**Cause.** After a conflict, a receipt in another shard may be from a discarded branch, so `LostCommits.includesWrite` requires that its attempt is still the first key's last writer.
It does so even if the same command has kept the receipt's shard from the same branch.

**Fix.** A kept shard stores its only rival in `PendingRevival.discarded_role`. If the closed shards of a receipt and of its first write have the same one, the rule of an ordinary revival applies.
That rival overlaps both shards, so no client has combined its route with theirs. It costs about 15 bytes in a closed configuration, and 2 for each checked receipt.

**Still open.** The IDs expire if the discarded branch has split too, if there are several rivals, if a revival separates the branches, if most of the rival's owners are silent, or if an interrupted command has opened the receipt's shard.

**Failed attempt.** Trusting every receipt of a shard that the same command keeps gives a wrong answer; it is built as a mutation. If both branches have split, a client can commit with its receipt in one and its write in the other.
After a later write of that key, the kept stores look the same as if the write had been theirs.

**Fix to try.** A receipt names the branch that has locked its first write. That changes the stored format of every receipt, and was not built.

**Tests.** `RivalResumptionScenarioTest#idOfKeptBranchStaysCommittedIfForkOverlapsReceiptAndKey` and `idWithReceiptInKeptBranchAndWriteInForkIsExpired`, each with a mutation.
`AnnouncedCommitScenarioTest#idOfKeptBranchStaysCommittedAfterItsKeyHasChangedAgain`, whose shards have no known rival, is expected to fail.
