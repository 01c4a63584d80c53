# IDs settle late on 1,000 nodes

Open. At f7f5b05d, the [full-size run](../time-table-staged.md#at-f7f5b05d) of members with mass kills had 62 late settlements, of which 8 IDs had no outcome when it ended. `standard` had 2 at 2.5 times its load.

[Two causes](accepted-id-stays-open.md) were fixed before that run. The remaining ones are unknown, and `limits-members-f7f5b05d-1000.json` in the [results](../../benchmarks/results) has the report.

**To try.** A delegate that is killed within 3 s of accepting a call leaves no node that knows the ID, so first compare these IDs' delegates with the killed nodes.

**Test.** None. Six simulated runs on 30 nodes had no violation.
