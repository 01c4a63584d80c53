# A paused survivor replaced a majority that had returned during the pause

**Found by** an independent, model-run test of the fixes to revival, from the code. Reproduced in the simulator.

**How it showed.** Two of three owners were cut off, and the survivor was paused during the `LossCheck` that follows its merge. The two
returned and acknowledged version 2. The survivor continued 10 s later and revived the shard, and reads returned version 1.

**Cause.** The check's timeout ended during the pause, so it took the owners for lost without asking them again.

**Fix.** `MergeVerification` starts over, on the new owner and on every source, if it has taken more than 6 s by the monotonic or the wall clock.
The limit doubles at each repetition, so that it also ends on slow links.

**Cost.** One more check of 4 s after a pause, a forward jump of the wall clock, or polls that take over 2 s. Not measured.

**Left.** A process can still be paused after the check and before its role is durable. No check can cover that: the owners then return after the check, and are
[lost owners like any other](revival-replaces-returned-majority.md).

**Tests.** `PausedRevivalScenarioTest`, and two mutations.
