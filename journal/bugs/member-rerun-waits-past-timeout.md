# member-rerun-waits-past-timeout

**Found by** an independent, model-run test of the fix for [slow-function-starves](slow-function-starves.md), which caused it.

**How it showed.** A member's slow function had two conflicts on a key that then stayed quiet. On real nodes, 8 of 16 functions of 5 s were refused as `conflict`,
and 12 of 16 functions of 1.1 s with a timeout of 6 s.

**Cause.** After its second conflict the call waited up to 8.2 s for a barrier, even if the function could not fit in it or the call would time out first.

**Fix.** In those two cases the function reruns at once.

**Cost.** None is known.

**Test.** `SlowFunctionScenarioTest.memberFunctionCommitsAfterTwoConflicts` fails without the fix.
