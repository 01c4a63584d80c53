# A shard needed `recover` after 256 starts without a handoff

Known from the design, and reproduced in the simulator.

**Symptom.** After a power cut, an owner that restarted 256 times before a majority was back never resumed.

**Cause.** `StartLineage` evicted its oldest start, even the one that the configuration names.

**Fix.** It keeps every start that a stored role names. A co-owner may also have witnessed an evicted start
that resumed, so the lineage keeps the last write sequence number of those, and a mark up to it is no contradiction.

**Cost.** One more sync for each resumed role.

**Tests.** `ResumptionScenarioTest`: `resumesAfterThreeHundredStartsWithoutMajority` and
`resumesAfterEvictionOfWitnessedStart`.
