# The simulator's settlement check can fail on an owner's own abort

Open. Found by random seed 267634 at c8224072, which failed with `late_settlement`. The check was at fault.

**Symptom.** A client in a partition reached two restored nodes, got no lock, and released its attempt. One of them rejoined after the partition had healed,
and aborted the ID 30.6 s after the release and 17.8 s after the healing. The check failed while that abort was in flight.

**Cause.** `SettlementMonitor` demands an outcome once a quorum has locked the ID's receipt, and counts the 30 s from the client's last message.
Here the first such lock was that of the abort itself. Until then the ID was owed no stored outcome ([guarantees](../docs/guarantees.md)).

**Why it is not fixed.** The 30 s would have to start at such a lock. But the same strictness found [late-release-report](bug-late-release-report.md),
and it can only fail a correct run, never pass a wrong one.

**Test.** None.
