# One slow clock let nodes serve an expired member

Suspected by an independent, model-run test of credentials, and confirmed in the simulator.

**Symptom.** One of three nodes was down and another's clock was behind. A member whose credential had expired got answers.

**Cause.** A node without agreement on the time judged members by its median, which of two clocks is the earlier one.

**Fix.** Such a node ignores all members. It cannot tell which clock is right.

**Cost.** While no majority agrees on the time, a member that already knows the time gets no service either.

**Test.** `CredentialExpiryScenarioTest#majorityWithOneSlowClockServesNoExpiredMember`.
