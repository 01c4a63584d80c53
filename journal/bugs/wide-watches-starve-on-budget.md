# wide-watches-starve-on-budget

**Found by** an independent, model-run test of the fixes to the gateway. No release had it.

**How it showed.** With 200 streams of 64 keys, of which one had 2,000 bytes, half of the streams had no snapshot after
165 s, and the gateway reported false disconnections.

**Cause.** The fix of [gateway-closes-watches](gateway-closes-watches.md) sent watches through the snapshot reader. That
divided its 64 KiB evenly among the keys, and above that reserved the largest possible snapshot, 16 MiB. The wait for
the budget could use up the read's whole timeout.

**Fix.** The limit applies to the sum of the downloads. A larger snapshot first reserves 1 MiB, and only then its largest
possible size. The wait takes at most half of the remaining timeout.

**Cost.** A snapshot above 1 MiB takes one more read round, and still reserves 256 KiB for each key until it has arrived.

**Test.** `GatewayWatchTest.reservesLittleForOneLargeValueAmongManyKeys`.
