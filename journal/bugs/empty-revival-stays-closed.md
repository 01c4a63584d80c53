# A revival of an empty shard sometimes stays closed (open)

At 66fb472b, `RecoveryCommandsTest#emptyShardIsClosedUntilImportAndHalfAppliedKeysAreListed` failed once in a full run. Six more runs passed, and so did 139 of 140 that ended after `recover`.
The test stops all 7 owners of a shard of a new network of 12 nodes.

| Run | Symptom |
|---|---|
| The full run | The shard was merged, and `settleShards` had not returned about 2 minutes later. |
| One of the 140 | The revived shard stopped because of a conflict, and `recover` exited with 1. Its plan had epoch 6, with 7 of 7 owners missing. |

Neither cause is confirmed, and no earlier commit was compared. The second fits a handoff that was chosen while the owners stopped: a survivor's later route then satisfies `RevivalIds.hasOvertaken`, although no owner of that epoch has the rows.
The barrier gives up after 60 s, so the first is probably the poll of `FINISH`, which has no timeout. Its handoff may be waiting for a replica that contests the revival, or for the 120 s of `OVERLOAD_DELAY_MILLIS`.

Next: sweep the time of the stop across a handoff in the simulator, and keep a failing case as the expected failure.
