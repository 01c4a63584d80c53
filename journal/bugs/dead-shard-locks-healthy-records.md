# An outage of one shard locks records of others

**Found by** an independent, model-run test of clients' histories under faults.

**How it showed.** 5 s after a shard lost its majority, a client began 12 bookings and was killed. 5 to 9 of
their records in a healthy shard could be neither read nor written until the lost shard returned.

**Cause.** Round 1 asks for the record locks and the receipt's lock at once, and only the decision owners can
end a lock.

**Fix.** An attempt locks no record outside its decision shard until a quorum of the decision owners has answered. The
coordinator locks the receipt alone first. Record owners enforce the rule for a client whose route is stale: they answer a
tentative request without a lock. That replaces `LostShardDetector`, which did so only about 5 s after an owner's first such lock.

No cheaper rule exists for this commit protocol. Take a record owner with a read lock and an unreachable decision shard. In one
run the shard was lost before the attempt began. In another the coordinator got the receipt's quorum, had its proposal accepted
and vanished just before the shard was lost; that attempt commits. The owner has received the same messages in both. For the same
reason, an attempt that is in flight when its decision shard is lost still blocks its records until that shard returns.

**Cost.** One more round trip for every transaction with a record outside its decision shard; none in a network of one shard.
In one simulated run each of `standard --scale 0.03 --duration 30s --datagrams`, the booking p50 rose from 1,171 to 1,507 ms, the p99
from 1,626 to 2,038 ms, and the nodes' traffic by 5%.

[Lock breaks](../lock-breaks.md) have since replaced that round for transactions that read.

**A failed attempt** also deleted the report of released attempts, as the decision owners now know each ID first. Real nodes and
the simulator then had late settlements: a cut-off former owner can be the only one that has granted the receipt's lock.

**Tests.** `LostShardScenarioTest`, and `SettlementBoundScenarioTest.servesRecordOfOrphanWhoseDecisionShardHadLostItsMajority`,
which failed before. Its control stops one decision owner in place of four. On real processes, all 12 records of the
original case are now read and written during the outage.
