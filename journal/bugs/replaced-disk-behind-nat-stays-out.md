# A node behind a NAT stays out after a restore into another directory

**Open.** Found by independent, model-run tests, first as `restored-node-behind-nat-stays-out`. Commit e081b48a did not have it.

**How it showed.** A backup replaces the data directory, on the same or a new volume, at the same host, path and addresses. The node is behind a NAT without hairpinning.
It stays out as a copy of its own address until an operator confirms it, as its log says.

**Cause.** The store has recorded the public address that the node had learned, and a start knows only the local one.

**An attempt that failed.** Accepting the recorded local address let [a copy in a second container](copy-in-second-container-joins-original.md) join. The two look alike at the start.

**Why the wait stays.** The node could ask a peer for its public address, and join if that is the recorded one. That was not built, because two histories then look alike:

1. The directory is lost, and a backup replaces it. The node should join.
2. The node is stopped, and a copy starts in a second container with the same path and port. A NAT that preserves ports gives it the same public address. It must stay out.

Both stores are in another directory than they were, and both nodes have the same local and public addresses. So the fix would extend
[copy-reaches-original](copy-reaches-original.md), a wrong answer, to such NATs. A probe from a third peer would separate the two only where the port is forwarded to the first container.

**Test.** `CloneGuardTest#copyAtPublicAddressOfOriginalJoinsBehindNat`, an expected failure, with a relay as the NAT.
