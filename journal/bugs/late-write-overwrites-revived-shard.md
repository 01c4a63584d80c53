# late-write-overwrites-revived-shard

Fixed. **Found by** an independent, model-run test of revival, in 3 of 3 runs on 12 nodes.

**How it showed.** Three owners missed version 2 of a record. A transaction read that version, the other four owners were lost, and a partition delayed its write.
The revived shard acknowledged a new version 2 while one of its owners was cut off. That owner then installed the delayed write as version 3, which replaced the commit on all owners.
`status` had no warning, and nothing was set aside. In one run, reads alternated between the two versions.

**Cause.** A revived shard takes a write from before its revival. Only an owner that has the later commit drops it, by its timestamp, and a merge prefers the higher version.

**Fix.** The shard [settles before it opens](../revival-settlement.md): it takes such a write while it is closed, and refuses it afterwards.

**Rejected.** An owner could refuse the write unless it has the version that the write has read. The transaction would then be
[half applied](revival-half-applies.md) whenever the survivors were behind.

**Test.** `RevivedWriteScenarioTest.lateWriteReplacesNoCommitThatOneOwnerHasMissed`. Its control has no lagging owner.
