# One lost owner stopped recreated containers

Found by an independent, model-run test of the fixes to restart and deletion.

**Symptom.** Seven nodes lost power. Six returned with their volumes, five of them with a new address and hardware
address. Nothing was served.

**Cause.** The [rule against clones](bug-cloned-volume.md) assumed that the largest minority was cloned and that the silent
owners were running beside the originals. One silent owner was then enough for a rival majority.

**Fix.** `RoleResumer.mayHaveRivalQuorum` assumes one clone, and none if a majority of the owners has moved.

**Cost.** Several clones, or one clone among a majority of new addresses, can resume across a partition from their
originals. That takes more than a minority of cloned or unreachable owners.

**Still open.** A minority has moved, and only a bare majority returns. With 3 owners this is exactly what the clone and its
co-owner see in the original bug, so the shard waits for the third owner or for an adoption.

**Tests.** `ClonedNodeScenarioTest.relocatedNodesResumeWithoutLostOwners`. `relocatedNodeResumesWithOneUnmovedOwner` is
expected to fail.
