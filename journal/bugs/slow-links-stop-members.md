# Nodes ignored members after the round trip rose above 1 s

**Fixed.** Found by an independent, model-run test on real nodes. It was never released.

**How it showed.** The round trip of an idle network rose to 1.2 s. From 49 s on, every read of a member failed. The administrator's reads succeeded.

**Cause.** DHT queries have their own estimate of the round trip, and a timeout of 1 s after a fast period. A reply after the timeout was dropped, so the estimate never rose.
Only the replies to those queries show a node that it is online, and an [offline node](offline-node-accepts-revoked-member.md) ignores members.

**Fix.** `PeerQueries` remembers its last 128 expired queries. A late reply is a sample if it took at most 5 s, and its query started after an earlier late reply of that peer with no timely one since.
A pause therefore adds no sample. The rule is for each peer, because siblings or near nodes may keep answering in time. Nothing else in a late reply is used.

**Elsewhere.** `QuorumCall` had [the same defect](delegate-fails-on-slow-links.md), and raises the estimate that all other requests share. The transport samples an acknowledgement after its loss timeout too.

**Cost.** One peer with round trips of 1 to 5 s lengthens a node's wait for dead peers in a lookup, to at most 10.5 s.

**Limit.** If every round trip jumps from under 300 ms to over 5 s, the estimate still does not rise.

**Test.** `SlowLinkMemberScenarioTest#memberReadsAfterRoundTripExceedsQueryTimeout`, whose four cases fail without the fix. On 3 real nodes, none of 100 reads then failed, in one run.
