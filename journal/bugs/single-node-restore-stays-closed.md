# An upgraded network of one node cannot be restored on one node

**Open.** Found by an independent, model-run test.

**How it showed.** A one-node network of 0.1.0 is upgraded and exported. `init --restore` refuses `--single-node`. Without that option every import fails, because the network waits for three nodes.

**Cause.** The genesis of 0.1.0 has no `single_node`, and a restore keeps the genesis that the issued invites contain.

**Fix to try.** Accept `--single-node` in a restore, and store it in the first route.

**Test.** `RestoreTest#restoresOnOneNodeWithoutSingleNodeInGenesis` is expected to fail.
