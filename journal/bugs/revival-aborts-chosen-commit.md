# A revived shard aborts an ID whose commit it knows

**Open.** Seed 7 of `RandomRevivalTest` reaches it. Three scripted scenarios did not, so a change of timing can hide it.

The only survivor has a chosen `COMMIT` in its register, but neither the proposal nor the receipt. The revived shard writes an aborted receipt,
although its register shows the commit. The ID, which its client saw committed, then resolves as aborted.
