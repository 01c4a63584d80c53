# A random run can destroy a majority of a shard's next owners

**Found by** the simulator's random runs: seed 101813 at ead7aac0 (`not_resumed`). The defect was in the simulator.

**How it showed.** Shard `1` never resumed. In epoch 7, node-2 had lost its state and node-0 was draining. Node-8
reported that it had begun to copy the shard at 23.42 s, and the election began at 23.52 s. At 23.65 s the run
destroyed node-3, node-7 and node-8. The proposal, sent at 23.71 s, replaced node-0 with node-8. So epoch 8 had lost
4 of its 7 owners. The [guarantees](../../docs/guarantees.md) require a majority of the next owners, newcomers included.

**Cause.** `LossBudget` counts a newcomer once it reports `ready`, or is in a proposal. An urgent repair
(`StagingRound.isUrgent`) also proposes one that has only reported `is_copying`. Until that proposal is sent, the
budget permits the newcomer's loss.

**Fix.** The budget counts a copying newcomer while two owners are faulty, the node about to be lost included, which is
when a repair can be urgent. Beside fewer faults the runs still destroy copying nodes.

**Cost.** The runs no longer destroy a copying node together with the largest minority of its shard's owners. That case
is outside the guarantees. Existing seeds inject different faults.

**Test.** `FalseFailureTest.countsCopyingNodeThatUrgentRepairProposes`.
