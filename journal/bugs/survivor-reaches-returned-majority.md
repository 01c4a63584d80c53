# A revival replaced a majority that only a source reached

**Found by** an independent, model-run test of the fixes to revival.

**How it showed.** Three of five owners were cut off. After the fences, the partition ended for everyone but the new owner. The
majority acknowledged commits, the revival finished, and those commits were gone.

**Cause.** Only the new owner repeated the `LossCheck` [after the merge](revival-replaces-returned-majority.md).

**Fix.** `MergeVerification` sends the step VERIFY to every source, which repeats the check. A source also refuses if the lost chain has
started a copy to it, has appointed it, or has a later epoch than at the fence, because that majority may have failed again. A
source that does not answer ends the revival. Owners that return after these checks are lost owners like any other.

**Cost.** The checks run concurrently, and the new owner polls every 250 ms. The added time was not measured.

**Test.** `OvertakenRevivalScenarioTest`, the two methods `refusesActivation...`.
