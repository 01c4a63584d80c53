# Nobody finished a handoff that only a client had heard of

Suspected from the code, and reproduced in the simulator.

**Symptom.** The proposer of a handoff gave a client the new route, and failed before any node heard of it. The other owners
kept serving the old epoch, and refused that client until the proposer returned.

**Cause.** Owners answer no sender that knows a later epoch. They ran another election only if they had a change of their own to
make, and a failed owner with no replacement is none.

**Fix.** An owner that has accepted a successor starts an election once a co-owner has failed (`HandoffDriver.mayLackAnnouncement`).
Paxos then chooses the same successor, and announces it.

**Cost.** None was measured. Only an interrupted election causes the extra one.

**Test.** `UnannouncedSuccessorScenarioTest`.
