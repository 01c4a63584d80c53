# A second power cut set a whole shard aside

Found by an independent, model-run test of the fixes to restart and deletion.

**Symptom.** An owner failed between its resumption and the next epoch. On its return it wrote its whole shard to
`set-aside/`, where deleted values stayed, and which could fill its disk. So did a resumed owner that the next epoch left out.

**Cause.** `ForkGuard.mayHaveDiverged` held for every resumed role until the node was active in a later one.

**Fix.** A resumed role stores the network time at which its process started. Its rows belong to the chosen chain if that
chain lists a later resumption of its epoch. The epoch alone is not enough: restored nodes can resume an epoch that the
network has resumed before them. A resumption waits 3.5 s after the start, which covers that much clock error.

**Cost.** One number in the role's state. A resumed owner still sets its records aside if no resumed owner helped to choose
the successor.

**Tests.** `RepeatedRestartScenarioTest`: `ownerThatFailsAfterResumptionSetsNothingAside` and
`forkOfEpochThatNetworkHasResumedSetsItsCommitsAside`.
