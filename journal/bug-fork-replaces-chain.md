# A fork replaced the chosen chain

Known from the design, and reproduced in the simulator.

**Symptom.** A fork that had resumed 30 times replaced the acknowledged value on the real owners. A client could also count
the replies of two configurations of equal epoch and size as one quorum.

**Cause.** A route listed 16 resumptions. Once the fork had dropped those up to the real chain's epoch, it looked like a
descendant. Replies named only an epoch and a size.

**Fix.** Replies [name their branch](bug-old-epoch-quorum.md), which closes the second part. A route lists 256 resumptions, which
moves the first limit and does not remove it.

**Cost.** A route grows by about 11 bytes for each resumption, up to 3 KB. Only a restart of a majority adds one.

**Open.** A fork that resumes more than 256 times before any contact still wins. Any resumption may be the one at which
a chain diverged, so no bounded list decides every case. Two alternatives were rejected on paper:

| Option | Why not |
|---|---|
| An unbounded list | Routes are in every redirect and cache. A crash loop would grow them without limit. |
| Owners with a live majority refuse a route whose descent they cannot verify | The fork's owners would refuse a long-lived real chain too, and other nodes would still cache the higher epoch |

What is left to try is the whole list in the owners' stores, and a query for it before anyone accepts such a route.

**Tests.** `ReplacedConfigurationScenarioTest.forkWithThirtyResumptionsRetires`, and `QuorumTallyTest.formsNoQuorumAcrossBranchesOfOneEpoch`.
`BranchesTest.forkIsRecognizedAfterItHasDroppedItsFirstResumption` is expected to fail.
