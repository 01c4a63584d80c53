# A committed add on a busy record was lost when a majority restarted

Found by reading the code for the mistake of [lost-add-after-restart](lost-add-after-restart.md), and by an
independent, model-run test of the commit protocol. No release had it.

**Symptom.** 23 adds that summed to 40,118 committed, and the counter ended as 118.

**Cause.** A later add was folded past an update's provisional locks. A majority then resumed its epoch,
and merged the confirmed lock of the remaining owner. The merge cleared `provisional` and kept the local
grant, so the update committed below the folded version.

**Fix.** A merge that ends a lock's provisional state clears its grant, and the owner votes anew.

**Cost.** One more confirmation round in that case.

**Test.** `LockGrantScenarioTest#mergedConfirmationCommitsAboveReadThatPassedProvisionalLock`.
