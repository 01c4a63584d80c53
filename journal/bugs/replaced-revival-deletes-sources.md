# A survivor of a replaced revival deleted its rows

**Found by** an independent, model-run test of the fixes to revival, from the code. Reproduced in the simulator.

**How it showed.** Two revivals shared a generation, and the owner of the earlier one was lost. One of its sources returned,
retired its role, and deleted commits that the later revival lacked. It set nothing aside.

**Cause.** Its fence said that a revival of the current generation had merged its rows. Such fences were removed only when
a copy started, and only from roles that had not retired.

**Fix.** No fence is removed. `RevivalFences` ignores one whose route is a fork, wherever it reads fences.

**Cost.** None was measured.

**Test.** `RepeatedRevivalScenarioTest.survivorOfEarlierRevivalArchivesItsRowsAfterItRetires`.
