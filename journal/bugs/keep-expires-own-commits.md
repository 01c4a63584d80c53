# `recover --keep` expires committed IDs of the kept branch

**Open.** Found by an independent, model-run test on real processes.

**How it shows.** One command keeps all shards of a branch. Hundreds of that branch's committed IDs are then `expired`, although their writes are present. No ID applies twice.

**Cause.** After a conflict, a receipt in another shard may be from a discarded branch, so `LostCommits.includesWrite` requires that its attempt is still the first key's last writer.
It does so even if the same command has kept the receipt's shard from the same branch.

**Fix to try.** The settlement tells the owner which shards it has kept from the same branch, and their receipts get the rule of an ordinary revival. No attempt was built.

**Test.** `AnnouncedCommitScenarioTest#idOfKeptBranchStaysCommittedAfterItsKeyHasChangedAgain` is expected to fail.
