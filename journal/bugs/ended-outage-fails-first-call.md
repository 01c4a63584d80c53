# A client's first read fails after an outage has ended

**Found by** the simulator's random runs: seeds 105613 and 105627 at ead7aac0 (`unavailable`).

**How it showed.** A client had seen a shard stall, and every owner in its cached route then moved or was removed.
The shard recovered, and other clients committed. That client's next read failed within 4 s, although its timeout
was 30 s. In 105613, the read's route request arrived 28 ms before the failure. In 105627, none of its messages
reached a node.

**Cause.** For a minute after a stall, `QuorumCall.isStalled` ended a call on that shard after 1.5 s
([recovery](../recovery.md)). The call's route lookup started only at its first retransmission. On slow links, or when
the lookup first asks addresses that are gone, the new route arrived too late. Transactions use the same rule; only
reads were seen to fail.

**Fix.** The short timeout applies only once a node has answered the call's own lookup with no newer route.

**Cost.** If no node answers, each call takes 8 s to fail. In `MassDepartureTest` the median time to a refusal did not rise:
9.5 s before and after with seed 1, and 9.0 s and 8.8 s with seed 2.

**Test.** `EndedOutageScenarioTest.readsFromMovedOwnersWhileOutageIsRecorded` drops the route requests of the first 2 or 5 s.
`readsFromMovedOwnersAfterOutageRecordExpires` is its control.
