# A lost owner that had moved makes a shard wait twice

Fixed. Found by random seed 221200 at 790d3665, which failed with `not_resumed`. No data was lost.

**Symptom.** One of three owners came back at a new address, and the owners accepted a successor that named it there. A second owner then restarted
at a new address, and the first was lost. The next handoff was not chosen until 31 s after the last fault. With links of 150 to 300 ms,
the scenario's first commit takes 36.5 s.

**Cause.** This is what the fix of [interrupted-handoff-resumes-twice](interrupted-handoff-resumes-twice.md) leaves. A successor inherits
the wait of its predecessor only if each silent owner has the same address in both. Here the first wait has asked the old address,
so the successor waits another 10.5 s.

**Fix.** The second wait lets that owner contradict a rollback, so it cannot simply be dropped. The first wait now asks
the addresses in the accepted successor too, and the successor inherits it. The first commit takes 21.2 to 24.6 s with nine seeds.

**Wrong guess.** The [faster first handoff](../restart.md#a-resumed-role-only-elects-its-successor) alone passed the test, but 5 of 8 other seeds still took 30.0 to 32.8 s.

**Test.** `InterruptedHandoffScenarioTest.resumesWithinBoundIfAcceptedSuccessorHasMovedLostOwner`.
