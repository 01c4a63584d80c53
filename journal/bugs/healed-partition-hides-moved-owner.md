# After a partition, moved owners found each other only after up to 30 s

Found by random seed 222904 at 790d3665, which failed with `not_resumed`. No data was lost.

**Symptom.** Two of three owners restarted at new addresses, on both sides of a partition, and the third had lost its state. The two first
exchanged a message 25 s after the partition had healed, and then still had to resume the shard.

**Cause.** Each had a peer on its own side, so its routing table was not empty. Such a node tries its bootstrap and remembered addresses only
every 30 s. Until then, its lookups of the other owner searched its own side alone.

**Fix.** A lookup that does not find the peer that it seeks brings that attempt forward, to 8 s after the last one (`Bootstrap.mergeIfDue`).

**Cost.** While an owner is missing, a node tries missing addresses every 8 s instead of every 30 s. Not measured.

**What is left.** A node with six or more peers tries one address each time, so two large halves can still need several attempts.

**Test.** `HealedPartitionScenarioTest`, and its mutation.
