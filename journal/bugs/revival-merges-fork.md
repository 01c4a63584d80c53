# A revival merged the rows of a fork

**Found by** an independent, model-run test of the fixes to revival, from the code. Reproduced in the simulator.

**How it showed.** Two restored nodes forked a shard and wrote version 4 of a record, while the network had version 2 and no
quorum. The revival served the fork's value, although survivors held the network's. The rows of a replaced revival of the same
generation did the same.

**Cause.** `RevivalPlan` selected its sources by generation alone, and a merge keeps the highest version. A fork is deleted only
once the chosen chain has a quorum.

**Fix.** `DivergedCopies` omits a node whose latest route is a fork, or which reports that its rows may have diverged. It does so only if
another source has a complete copy of the rival chain, since a fork may otherwise hold the last copy of earlier commits. The plan
names the omitted nodes, and they set their records aside.

The first version told those nodes nothing. One that had not heard of the chosen chain answered a new client after the revival had
finished. The fence step now gives them the chosen route, which stops their roles.

**Cost.** Two flags in the status of a role. Not measured.

**Tests.** `RevivalSourceScenarioTest.revivalOmitsRowsOfFork` and
`RepeatedRevivalScenarioTest.laterRevivalOmitsRowsOfReplacedRevival`.
