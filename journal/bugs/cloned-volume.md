# Two clones of one node both resumed

Open in part. Found by an independent, model-run test of ownership and storage.

**Symptom.** The volume of one of three stopped nodes was cloned. All four processes started in a partition
that left each copy one co-owner, and two rival bookings both committed.

**Cause.** A store is identified by its inode number, which a clone keeps. Each copy had a majority.

**Fix.** Each start records a hash of the directory's device and inode and of the machine's hardware addresses. A node
whose address and hash both differ from those of its named incarnation may be a clone. It resumes only if the silent
owners and the originals of the moved ones, of which at most a minority counts as cloned, are no majority
(`RoleResumer.mayHaveRivalQuorum`). It also waits 3.5 s longer, so an original that is reachable goes first. `status` names the command that overrides this.

That still let two clones resume if their original was gone and all owners answered. Co-owners now report incarnations that
alternate (`DuplicateDetector`), and neither clone resumes until one is stopped.

**Containers.** A container's hardware address is [left out](one-lost-owner-stops-recreated-containers.md), because recreating it changes that address, and a full restart with one
lost owner would then need an operator. A container on a cloned host therefore passed. Each start now also records a hash of the host's DMI UUID and of the serial number or WWID of the
directory's disk, which `/sys` shows inside a container. It is a separate field, so an upgrade is no move. This ran only against a mock of `/sys` and in the simulator, not on a cloned host.
A container that can read neither, such as one without root on LVM, still sees an exact clone.

**Cost.** A node that restarts with a new address on other hardware resumes 3.5 s later.
If it is needed while an owner is away, the shard waits for that owner or for an operator.
[A narrower rule](one-lost-owner-stops-recreated-containers.md) let several clones resume, and was undone.

**Rejected.** The address alone as evidence. Devices change their addresses daily, and a power cut that also
took one of three owners would have needed an operator.

**What no fix can cover.** With owners A, B and C, take two runs.

1. All stop. B and its exact clone B' start, A reaches only B, and C only B'.
2. All stop, and A never returns. B starts at the address of B', and C starts.

In run 2 only a minority has failed, and the [guarantees](../../docs/guarantees.md) promise service without an operator after a full
restart, at any address. So B and C must commit. B' and C have the same disks, hardware and
messages in run 1, so they commit there too. A and B must commit in the mirror image of run 2, and therefore
in run 1. One duplicated node is enough, because two majorities of three share one node. Only evidence from outside the disk
separates the runs, and the fix uses what there is. A clone that also takes over its original's address, as in a failover
of a virtual machine, leaves none. Only a wait for every owner would stop it, and any lost owner would then turn a power cut into an outage.

**On contact** both sides have resumed one epoch and neither is independent, so they [conflict](../conflicts.md). They keep their records until an operator chooses.

**Tests.** `ClonedNodeScenarioTest`, with several clones in `clonedMinorityInPartitionDoesNotResume`.
`cloneWithIdenticalHardwareInPartitionDoesNotResume` is run 1, and is expected to fail.

**Open conditions.** A block-level clone of a node runs where it cannot reach its original. It goes unnoticed if it has the original's address, or the same device number, permanent hardware addresses and readable serial numbers. Two conflicting transactions can then both commit, as they can if a majority of the owners is cloned. When the sides meet, both stop until an operator chooses one.
