# Five random runs failed

**Found by** the simulator's random runs.

**How it showed.** Seed 3043416 did not settle. 5020954 and 5048693 refused a transaction during one node's
gray failure. 5009550 changed a shard's owners five times in a minute, and 5042134 reported two values of one
receipt.

**Cause.** In 5048693, an owner that can send but not receive recovers an attempt. Each retransmission of its
prepare request restarted its co-owners' timers in `OpenAttempt`, so on slow links none took over. In 5020954,
two of five owners still had a network time a year ahead, 1.2 s after the last clock was corrected, and a
third had a slow disk. 5009550 was a wrong check, as shown below. 5042134 was a wrong
check: `VersionInvariant` compared a receipt with the form that a member gets, which has no fingerprint.

**Fixed.**

- 3043416: its wrong `at_target` was corrected ([owners](../owners.md)).
- 5048693: only a recovery's first request of each ballot and phase restarts a co-owner's timer. A recovery
  that is merely slow can now meet a rival's higher ballot sooner; that cost was not measured.
- 5042134: the check permits a receipt with no fingerprint in the reply to a member's read without a
  timestamp, and nowhere else. It still compares the rest of that receipt.

The faults of 5020954 showed [stale-network-time-aborts-call](stale-network-time-aborts-call.md), which is fixed.

**5009550** was traced at ea2f2db, where it fails. Three of its five handoffs replaced healthy nodes within 5 s of the lossy link's start.
Each appointed a node whose full disk had been freed 20 s earlier, which is the probation of a disk. With the loss set to 0, the same seed
made three such handoffs too. The lossy node itself was appointed once and evicted once, which the check permits.
The check now ignores a shard's first move to another node that was ineligible when the failure began. With only that change the seed
passes at ea2f2db, with two counted handoffs.

Any change of the protocol changes a seed's run, so the seeds say nothing about later commits.

**Test.** No test can name these seeds without failing by chance.
`SendOnlyOwnerScenarioTest.commitsBehindOrphanWhoseRecoveringOwnerReceivesNothing` forces the case of 5048693,
and `InvariantTest.permitsReceiptWithoutFingerprintOnlyInMemberReadWithoutTimestamp` that of 5042134. `CorrectedClockScenarioTest`
forces the faults of 5020954. `OwnerChangeObserverTest` has the case of 5009550. In 162 runs of 4 to 14 nodes in which one owner's link lost
70% of the messages, no shard changed its owners more than three times in the first minute.
