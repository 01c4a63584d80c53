# A resumed owner sets its records aside if the successor was proposed without it

Fixed. Independent, model-run tests saw the symptom once in a rolling restart and once in an upgrade from 0.1.0. Neither run was
traced; the cause below is reproduced in the simulator.

**Symptom.** An owner resumes an epoch whose successor is already proposed, and is not active in a later epoch when it retires
that role. It writes its shard to `set-aside/`, and `status` warns of a fork. Nothing is lost.

**Cause.** A route lists a resumption only if a resumed owner voted before the proposal, and a proposal cannot change once it is
accepted. `ForkGuard.mayHaveDiverged` therefore has no proof that the chosen chain has the commits of the resumed role.

**What could not fix it.** Having accepted the successor is no proof: owners that are restored to an image from after that vote
resume with it too, and their commits are in no successor. The records would then be deleted with the only copy of those
commits. Comparing the rows with the chosen owners' is no proof either, because a higher version there need not follow this one.

**Attempt.** A prototype stored the digest of the shard's rows before the merge for the first resumption, and set nothing aside if the role retired
with that digest and no lock. It passed the test below, but one commit after the resumption brought the symptom back. It is not merged.

**Fix.** A resumed role [only elects its successor](../restart.md#a-resumed-role-only-elects-its-successor), so it has no commits of its own.

**Test.** `ResumedOwnerScenarioTest.ownerThatResumesWithAcceptedSuccessorSetsNothingAside`.
