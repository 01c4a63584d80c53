# A revival from a damaged store omitted an intact former copy

**Found by** an independent, model-run test of the fixes to revival, from the code. Reproduced in the simulator.

**How it showed.** Damage removed the role and one record of the last owner. A former owner still had that record. The revived
shard lacked it.

**Cause.** There were two. The plan used only the orphaned rows if there were any. And a new owner without a role deleted
the rows that it had just merged, because only roles and the copies of handoffs protected rows from the `RowCollector`.

**Fix.** The node with the orphaned rows becomes the owner, and merges the former copies. The collector keeps a shard that a
revival is merging. In a shard that was revived before, the generation of orphaned rows is unknown, so they are still used alone.

**Cost.** None was measured.

**Test.** `RevivalSourceScenarioTest.revivalMergesFormerCopyIntoOrphanedRows`.
