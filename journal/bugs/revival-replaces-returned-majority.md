# A revival replaced a majority that returned during its merge

**Found by** an independent, model-run test of the fixes to revival, from the code. Reproduced in the simulator.

**How it showed.** Three of five owners were cut off. A revival started to merge, and its command was interrupted. The three
returned and acknowledged a commit. The merge then ended, the revived owner became active, and reads missed that commit.

**Cause.** The lost owners were asked only before the fences. At its activation the new owner looked only at its own roles,
which the fence had stopped.

**Fix.** The new owner repeats the `LossCheck` after the merge, and gives up if an owner answers. Owners that return after
that check are lost owners like any other.

**Cost.** A revival takes 4 s longer, the timeout of the check.

**Test.** `RevivalSourceScenarioTest.mergeDoesNotReplaceMajorityThatReturnsMeanwhile`.
