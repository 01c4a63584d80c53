# A member's slow rerun was aborted

Found by an independent, model-run test of members' clients, from the code, and confirmed in the simulator.

**Symptom.** A delegate found a stale version. The function's rerun read only keys that the member may write, and took
25 s of a timeout of 60 s. The call was refused as `aborted`.

**Cause.** The delegate's lock on the member's receipt starts the 15 s after which the decision owners abort a quiet ID. The
client renewed the ID only after an attempt of its own.

**Fix.** A stale version also starts the renewals.

**Cost.** One lock request on the receipt every 6 s of such a rerun.

**Test.** `MemberContentionScenarioTest.slowRerunOnWritableKeyKeepsItsId`.
