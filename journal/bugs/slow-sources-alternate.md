# A first copy over slow links never ended

Found by `LargeValueScenarioTest.copiesShardOverSlowUplinks`, when another change shifted its timing.

**Symptom.** With uplinks of 30 kB/s, a wiped owner copied all but three records, and no more in the next
6 minutes of simulated time.

**Cause.** A copy aborts a page if an idle source was much faster on its last one. The page then went to the
first idle source, not to the fast one. Two slow sources took it in turn, and the fast one's estimate was never tested.

**Fix.** `ShardCopy` wakes its sources in the order of their estimates. One that is then slow loses its estimate.

**Cost.** None known.

**Test.** That scenario, which failed with the default seed and passes now.
