# `recover --create-empty` replaced shards that had a quorum

Found by an independent, model-run test of recovery and restore.

**Symptom.** The command revived a serving shard as empty, and the real owners then deleted their
records. It happened when only the operator's machine missed the owners, and when the invite named one
new node that had not found the network.

**Cause.** The plan took what the operator could see for the state of the network. With no survivor
nobody was asked to check it, and a range without a route counted as lost.

**Fix.** Every survivor, or else the new owner, asks the missing owners itself (`LossCheck`), and the
revival is refused if one answers with a copy. It is also refused if the nodes that answer have no copy
and know no route. Owners that a revival replaces set their records aside.

**What remains.** Owners that neither the operator nor any survivor reaches look the same as dead ones.

**Cost.** A revival waits 4 s more for silent owners. A network that has lost every store can no longer
be revived; it is created again with `init`.

**Tests.** `RowDeletionScenarioTest.refusesRevivalIfOnlyOperatorMissesOwners` and
`refusesRevivalOnNodeThatHasNotFoundNetwork`.
