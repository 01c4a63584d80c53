# since-chain-crosses-adoption

Found by an independent, model-run test of the operator's tools.

**Symptom.** After an export, nodes were restored from an earlier backup and adopted. `export --since` accepted that export,
so the chain had a commit that the network had lost.

**Cause.** A route listed an adoption only if its proposer was adopted. An owner that had been stopped since the backup needs no
adoption. If it proposed the next configuration, the route showed an ordinary restart, and
[no restore was named](since-chain-crosses-restore.md).

**Fix.** Each promise says whether its acceptor was adopted, and one such promise makes the resumption an adoption.
A quorum without an adopted owner has every commit.

**Cost.** One field in `SuccessorReply`. An earlier release neither sends nor reads it, so upgrade every node before an adoption.

**Tests.** `ExportChainScenarioTest.refusesChangesAcrossRestoreWithUnadoptedProposer`, and its mutation.
