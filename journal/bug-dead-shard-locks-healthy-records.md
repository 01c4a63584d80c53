# An outage of one shard locks records of others

**Found by** an independent, model-run test of clients' histories under faults.

**How it showed.** 5 s after a shard lost its majority, a client began 12 bookings and was killed. 5 to 9 of
their records in a healthy shard could be neither read nor written until the lost shard returned.

**Cause.** Round 1 asks for the record locks and the receipt's lock at once, and only the decision owners can
end a lock.

**Not fixed.** `LostShardDetector` limits it: about 5 s after an owner has such a lock, it stores no more of
them. The locks taken until then still block their records.

A record owner cannot end such a lock alone. Its state is the same if the coordinator got the receipt's
quorum, had its proposal accepted and vanished just before the shard was lost; that attempt commits. The
fix is therefore to lock no record before the receipt's quorum has answered, as `LostShardDetector` makes
coordinators do once it has noticed. For every transaction that adds a third round trip. It was not built.

**Test.** `SettlementBoundScenarioTest.servesRecordOfOrphanWhoseDecisionShardHadLostItsMajority` is expected
to fail. With one decision owner stopped in place of four, the record is readable.
