# A fork kept serving beside a revived network

**Found by** seed 11 of `RandomMachineScenarioTest`, once its rollbacks ended in [a conflict](larger-fork-replaces-chain.md) and a `recover --keep`. Real nodes were not run.

**How it showed.** A machine was rolled back a second time, and its fork split into two shards. Six minutes after the partition had ended, one of them still served, and a client of that node read a committed key as absent.

**Cause.** An owner retires once it knows revived routes for both ends of its shard. Its sibling told it of one end. It looked up the other only while it had no quorum, and a sole owner always has one.

**Fix.** An owner also looks up both ends once it knows a revived route in its shard.

**Cost.** One lookup every few seconds until it retires.

**Test.** Seeds 11 and 30 of that test failed without the fix. So does `OverlappingForkScenarioTest#forkRetiresAfterItHearsOfRevivalOfOneEnd`, which a mutation in `conflicts.toml` shows.
