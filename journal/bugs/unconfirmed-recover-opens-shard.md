# `recover` opened a shard without consent (fixed)

Found by an independent, model-run test.

**Symptom.** A revival is interrupted after its merge. `recover --invite` without `--yes` then opens the shard and exits with 0. The lost
owners return too late to cause a conflict, and their acknowledged commit reads as absent. `--shard X` also opened every other closed shard.

**Cause.** The command asked for consent only if it had a shard to merge, and then settled every closed shard that it found.

**Fix.** The plan names the closed shards too, and one question covers both kinds. The settlement gets only the shards of that plan.

**Cost.** A script that finishes an interrupted revival needs `--yes`, as the manual always said.

**Test.** `RecoveryCommandsTest#opensMergedShardOnlyWithConsentAndIfSelected`.
