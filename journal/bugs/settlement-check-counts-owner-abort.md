# The simulator's settlement check failed on an owner's own abort

Found by random seeds 267634 and 274439 at c8224072, which failed with `late_settlement`. The check was at fault.

**Symptom.** In 267634, a client in a partition reached two restored nodes, got no lock, and released its attempt. One of them rejoined after the partition had healed,
and aborted the ID 30.6 s after the release and 17.8 s after the healing. The check failed while that abort was in flight.

**Cause.** `SettlementMonitor` demanded an outcome once a quorum had locked the ID's receipt, and counted the 30 s from the client's last message.
Here the first lock of any kind was that of the abort itself. Until then the ID was owed no stored outcome ([guarantees](../../docs/guarantees.md)),
and the check would have passed if no owner had ever aborted it.

**Fix.** If only unprompted aborts have had a lock for an ID, the 30 s start when a quorum first locks its receipt. One grant by one node
to any other attempt keeps the old deadline. With this change alone, both seeds pass at their commit, and seed 240143 at c6f1b572 still finds
[late-release-report](late-release-report.md).

**Test.** `SettlementMonitorTest`. It also shows that the check rejects an abort that stalls, and a late abort after one owner's grant.
