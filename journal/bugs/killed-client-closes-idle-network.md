# killed-client-closes-idle-network

**Found by** an independent, model-run test of admission and settlement.

**How it showed.** A client with 200 functions of 13 s in flight was killed. For 10 s, three idle nodes refused every put of another
client as `UNAVAILABLE`.

**Cause.** The [prediction of the work for orphans](orphans-exceed-settlement-capacity.md) charged each orphan 5 keys of the node's
capacity, which is the rate of admitted keys divided by the utilization. Long functions admit few keys for their work, so the
estimate fell to its floor, and each orphan counted as 100 ms.

**Fix.** `LoadMonitor` has two more bounds. An attempt that was active for more than 800 ms costs less in proportion, because one crash
leaves more orphans in the same proportion. And the backlog is at most 5 times the loop's busy time of the last 4 s, so it
never limits a node whose mean utilization is below a fifth.

**Cost.** A sustained surge of coordinators that vanish after several seconds is predicted too low, and is then limited mainly by the measured
wait of its jobs. That was not measured.

**Tests.** `ClientCrashAdmissionScenarioTest`: without the fix, 18 of 100 puts commit on idle nodes and 6 of 100 on busy ones.
The first bound has a mutation, and `OrphanBacklogTest` tests the second.
