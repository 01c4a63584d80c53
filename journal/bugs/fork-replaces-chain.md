# A fork replaced the chosen chain

Known from the design, and reproduced in the simulator.

**Symptom.** A fork that had resumed 30 times replaced the acknowledged value on the real owners. A client could also count
the replies of two configurations of equal epoch and size as one quorum.

**Cause.** A route listed 16 resumptions. Once the fork had dropped those up to the real chain's epoch, it looked like a
descendant. Any list of 16 or more also counted as shortened, which hid a fork from before its first entry. Replies named only
an epoch and a size.

**Fix.** Replies [name their branch](old-epoch-quorum.md). A route drops no resumption, and its 16th entry says so. With
2,048 entries, resumed owners keep serving but choose no successor, and `status` asks for an adoption. That shortens the list,
which is safe because no fork can reach the new generation.

**Cost.** A route grows by about 12 bytes for each restart of a majority, up to 25 KB. After 2,048 of them a shard replaces
no owner, deletes no outcome and takes no import until it is adopted. What an earlier release has dropped from a list stays unknown.

**Failed attempt.** A window of 256 entries only moved the limit. Any resumption may be the one at which a chain diverged.

| Rejected on paper | Why |
|---|---|
| An unbounded list | Routes are in every redirect and cache, and would outgrow a message |
| Owners with a live majority refuse a route whose descent they cannot verify | Other nodes and clients would still cache the higher epoch |
| One entry for a run of resumptions | Two chains can diverge inside the run |

**Tests.** `BranchesTest`, `ReplacedConfigurationScenarioTest.forkWithManyResumptionsRetires`,
`RepeatedRestartScenarioTest.shardWithFullResumptionListServesAndChangesOwnersAfterAdoption`, and
`QuorumTallyTest.formsNoQuorumAcrossBranchesOfOneEpoch`.
