# A network of one node could not be restored on one node

Found by an independent, model-run test of upgrades and backups.

**Symptom.** The restore of an upgraded network of 0.1.0 waited for three nodes, and `init --restore` refused `--single-node`.

**Cause.** The option is a genesis parameter, which 0.1.0 lacked, and a restore refused every such option because issued invites contain them.

**Fix.** Only the first node acts on this one, so `init --restore` takes it. That also serves a network that has shrunk to one node. It costs nothing.

**Test.** `RestoreTest#restoresOnOneNodeWithoutSingleNodeInGenesis`.
