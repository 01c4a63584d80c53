# A late witness of an old rollback stops a shard

Open. Found by random seed 236783 at 790d3665, which failed with `late_settlement`. No data was lost.

**Symptom.** Three of a shard's seven owners were rolled back, and rejoined it through a handoff. In a power cut a few seconds later, three others were rolled back.
Four owners had the shard's whole state, but only one resumed, and the shard stayed without a quorum.

**Cause.** The first three still held a role of an early epoch from their images, which they had not yet retired. After the power cut, a co-owner of that epoch
named a write that the images lacked. `StartLineage.distrustEarlierStarts` then forbids the roles of every earlier start, also of the one that followed the rollback.

**Why it is not fixed.** Only the starts up to the contradicted one have lost writes. But a later start may have resumed a role on the rolled-back state,
and so have helped to choose a fork that names it. A narrower rule has to tell these cases apart, and an error in it would lose commits.
It was not tried.

**Test.** `LateWitnessScenarioTest.resumesIfRollbackIsWitnessedAfterRestart` is expected to fail. Its control has the witness before the restart.
