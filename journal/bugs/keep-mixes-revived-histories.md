# `--keep` chose a history for each shard separately

**Fixed.** An independent, model-run test noticed it, and the simulator reproduced it.

**How it showed.** Two halves of a network each revive every shard, and meet. `status` lists a pair of branches for each shard, and each `--keep` ends one conflict. An operator who chooses from both halves gets transactions that are half applied.

**Cause.** Each shard's revival drew its own ID, so nothing related the shards of one history.

**Fix.** The shards of one command share one ID. `--keep` keeps every conflicting branch that has a revival in common with the named one, unless a rival lists it too.

Shards that separate commands have revived, as with `--shard`, are still separate choices. Each `--keep` lists the transactions in doubt.

**Test.** `KeptHistoryScenarioTest`.
