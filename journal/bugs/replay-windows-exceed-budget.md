# Replay windows are outside the gateway's budget

**Fixed.** [Found by reading](../gateway-watches.md#a-smaller-client), and measured by an independent, model-run test.

**How it showed.** With one change every 41 s on 7 nodes, each change added 0.27 kB to each member's watch. By the code, a watch can reach 1.8 MB.
By extrapolation, 2,776 members fill 512 MiB after about 170 such changes. No run lasted until the heap was full.

**Cause.** `DatagramReader` keeps a replay window for each session of a node, up to 16,384, with no expiry.

**Fix.** An endpoint keeps as many windows as agreed keys, which could also grow with churn. The client of a gateway's caller keeps 16 of each, and a member's
watch is charged for all of them. An expiry would not bound the windows of a busy client.

**Cost.** A member's watch counts as 54 kB in place of 47, so a gateway admits 13% fewer. A caller that uses over 16 nodes repeats key agreements.
A replayed long header of an older session arrives as a duplicate, which the protocol tolerates.

**Test.** `DatagramTransportTest#keepsReplayWindowsOfAsManySessionsAsKeys`.

With 406 watches and 16 changes, the original case levelled off at 6,498 windows, which is 16 each, and at 3.1 MB more live heap, 7.6 kB each.

**Lead.** By the code, a caller's client also keeps a route for each shard that it has used, and only the first ones are charged. It was not measured.
