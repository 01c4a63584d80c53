# A late witness of an old rollback stops a shard

Open in part. Found by random seed 236783 at 790d3665, which failed with `late_settlement`. No data was lost.

**Symptom.** Three of a shard's seven owners were rolled back, and rejoined it through a handoff. In a power cut a few seconds later, three others were rolled back.
Four owners had the shard's whole state, but only one resumed, and the shard stayed without a quorum.

**Cause.** The first three still held a role of an early epoch from their images, which they had not yet retired. After the power cut, a co-owner of that epoch
named a write that the images lacked. `StartLineage` then forbade the roles of every earlier start, also of the one that followed the rollback.

**Fix.** Only the starts up to the contradicted one have lost writes. But a later start may have resumed a role on the rolled-back state,
and so have helped to choose a fork that names it. The later starts therefore stay trusted only if none of them has resumed a role. This rule is not in a model.

**What is left.** If the rollback has erased the witnessed start itself, the store cannot tell which of its starts came later, and distrusts all.
Co-owners witness a start that their configuration does not name only if it has resumed. `recover --invite` ends the wait.

**Not built.** A mark could carry the number of its start, and a store could trust its starts from that number on. That covers a rollback of one start, but not of two.

**Tests.** `LateWitnessScenarioTest`. `resumesIfRollbackOfWholeStartIsWitnessedAfterRestart` is expected to fail.

**Open conditions.** A node is rolled back to before a start in which it had [resumed](../../docs/protocol/restart.md#restart). It rejoins, and seconds later all owners restart. If the quorum then needs that node, the shard waits for another owner or a revival.
