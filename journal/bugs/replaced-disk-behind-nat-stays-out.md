# A node behind a NAT stays out after a restore into another directory

**Open.** Found by independent, model-run tests, first as `restored-node-behind-nat-stays-out`. Commit e081b48a did not have it.

**How it showed.** A backup replaces the data directory, on the same or a new volume, at the same host, path and addresses. The node is behind a NAT without hairpinning.
It stays out as a copy of its own address until an operator confirms it, as its log says.

**Cause.** The store has recorded the public address that the node had learned, and a start knows only the local one.

**An attempt that failed.** Accepting the recorded local address let [a copy in a second container](copy-in-second-container-joins-original.md) join. The two look alike at the start.

**Fix to try.** Ask a peer for the public address first, and join if it is the recorded one.

**Test.** `CloneGuardTest#copyAtPublicAddressOfOriginalJoinsBehindNat`, an expected failure, with a relay as the NAT.
