# A fork stops a healthy shard

Open by design. Random seeds 410137 and 410445 at 145fe175 failed with `not_resumed`. In 419215 at d02d924e, both chains had split once. No record was lost.

**Symptom.** The founder of a network of nine nodes was restored to its image from before the first handoff, and cut off with nodes that
had never owned data. They formed a configuration of three. When the partition healed, both it and the network's five owners stopped until `recover --keep`.

**Cause.** Both chains had resumed epoch 1, which is a [conflict](../conflicts.md). Every rule that kept one of them serving [let some fork replace the network](larger-fork-replaces-chain.md).

**Narrowed.** A founder now [needs a permit](../founding.md), which ends that symptom. What remains is a restored majority of three or more owners, the founder of a
single-node network, and a restored permit whose earlier use is unknown, in a new container or without Linux.

**Why no rule keeps the network serving.** These runs give every node the same store and messages:

1. The founder is restored by mistake, and the other owners hold the commits that users need.
2. The other owners are given up for lost, the founder is restored on purpose, and users commit on its chain. Then the other owners return.

A rule that keeps the first chain in run 1 sets the acknowledged commits of run 2 aside. Stopping both loses none.

**Test.** The three tests `...NotStopNetwork` of `RivalResumptionScenarioTest` are expected to fail, and so is `FoundingPermitTest.restoredPermitIsInvalidInNewContainer`.
A random run keeps the older chain and continues; see [how a run is attributed](../known-issue-attribution.md).

**Open conditions.** The network and a fork have both restarted from the same configuration. When they meet, every shard that overlaps the fork stops until `recover --keep`.
