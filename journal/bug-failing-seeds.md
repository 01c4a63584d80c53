# Five random runs failed

**Found by** the simulator's random runs.

**How it showed.** Seed 3043416 did not settle. 5020954 and 5048693 refused a transaction during one node's
gray failure. 5009550 changed a shard's owners five times in a minute, and 5042134 reported two values of one
receipt.

**Cause.** In 5048693, an owner that can send but not receive recovers an attempt. Each retransmission of its
prepare request restarts its co-owners' timers in `OpenAttempt`, so on slow links none takes over. In 5020954,
two of five owners still had a network time a year ahead, 1.2 s after the last clock was corrected, and a
third had a slow disk. In 5009550 one node has a lossy link; that run was not traced. 5042134 is a wrong
check: `VersionInvariant` compares a receipt with the form that a member gets, which has no fingerprint.

**Not fixed,** except for 3043416, whose wrong `at_target` was corrected ([owners](owners.md)). The other four
still failed when this was written. Any change of the protocol changes a seed's run, so they may pass later
with their causes intact.

**Test.** No test can name these seeds without failing by chance.
`SendOnlyOwnerScenarioTest.commitsBehindOrphanWhoseRecoveringOwnerReceivesNothing` forces the case of 5048693,
and is expected to fail; if that owner crashes instead, the transaction commits. The others have no test. In
24 runs of 9 nodes with one lossy link, the shard never had more than three handoffs in the first minute.
