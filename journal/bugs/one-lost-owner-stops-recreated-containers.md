# One lost owner stops recreated containers

Found by an independent, model-run test of the fixes to restart and deletion. **Open in part, as the price of the
[rule against clones](cloned-volume.md).**

**Symptom.** Seven nodes lost power. Six returned with their volumes, five of them with a new address and hardware
address. Nothing was served.

**Cause.** The owners cannot tell this run from one in which three of the five are clones, whose originals run with the seventh
owner across a partition. Both have the same disks, addresses and messages, and in both only a minority is lost or cloned.
The originals see a power cut that took three owners, so they must serve.

**Failed attempt.** The rule assumed one clone, and none if a majority had moved. Recreated containers then resumed, but two rivals
both committed with two clones of five or seven owners, or with one clone of three beside one recreated owner. That was undone, because
an outage that names its remedy is better than a lost commit.

**Fix for containers on their volumes.** The location omits a hardware address that Linux does not report as permanent (`addr_assign_type`).
The "locally administered" bit was rejected as the test, because KVM and several clouds set it for virtual machines, whose clones must be recognized.
The hash has a new field, so an upgrade does not count as a move.

**Cost.** A container on a cloned machine, with the same device number, is recognized as a clone only by [serial numbers](cloned-volume.md).

**What is left.** Owners that have really moved to another machine or device. The shard resumes when the missing owners answer. If they are gone, `status` names the moved nodes and
`quorate recover --invite FILE`. Containers that keep their addresses are not affected.

**Tests.** `ClonedNodeScenarioTest.relocatedNodesThatMayBeClonesServeAfterAdvisedRevival`.
`relocatedNodeResumesWithOneUnmovedOwner` is expected to fail.

**Open conditions.** All nodes restart and one owner stays away. If a majority needs owners that have both a new address and another machine or block device, they might be clones. The shard waits for the missing owner, or for a revival.
