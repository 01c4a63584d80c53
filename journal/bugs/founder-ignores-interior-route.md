# founder-ignores-interior-route

**Found by** random seed 314394 at 08135469, which failed with `two_successors`.

**How it showed.** A founder was rolled back to an image in which it was a shard's only owner, and started at a new address. No probe reached it.
Its own lookup returned a much later route, but it resumed the shard after 3.5 s and chose a second successor. There was no partition.

**Cause.** `RoleResumer` looks up the shard's point, but `ForkGuard.findReplacingRoute` read the route cache only at the shard's two ends.
After several splits, the route of that point may contain neither.

**Fix.** It reads the cache at that point too.

**Cost.** One more cache read for each check.

**Tests.** `ReplacedConfigurationScenarioTest.founderThatFindsRouteInsideItsShardDoesNotResume`, and its mutation. The fix has had no test on real nodes.
