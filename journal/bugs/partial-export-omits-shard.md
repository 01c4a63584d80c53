# A partial export omitted an available shard

Found by an independent, model-run test of the operator's tools.

**Symptom.** After a rolling restart of 4 owners during `export --allow-partial`, the export lacked
their shard, which never lost its quorum, and exited with 0.

**Cause.** Restarted owners lose the snapshot, and a partial export treated that like silence.

**Fix.** A shard is omitted only if a majority of its owners has been silent for the timeout, and it
has no later epoch. Otherwise the export starts over. A first fix checked only the epoch, and missed
owners that had resumed the same one.

**Cost.** A partial export now fails if it loses five snapshots in a row.

**Tests.** `ExportOptionsTest#omitsNoShardWhoseOwnersHaveRestartedInTheSameEpoch` and
`omitsNoShardThatQuittingOwnersHaveHandedOff`.
