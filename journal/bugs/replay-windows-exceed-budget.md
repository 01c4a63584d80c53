# Replay windows are outside the gateway's budget

**Open.** [Found by reading](../gateway-watches.md#a-smaller-client), and measured by an independent, model-run test.

**How it showed.** With one change every 41 s on 7 nodes, each change added 0.27 kB to each member's watch. By the code, a watch can reach 1.8 MB.
By extrapolation, 2,776 members fill 512 MiB after about 170 such changes. No run lasted until the heap was full.

**Cause.** `DatagramReader` keeps a replay window for each session of a node, up to 16,384, with no expiry.

**Fix to try.** Expire a window together with the keys that open its datagrams.

**Test.** None. The windows are private to the transport, and show only in a histogram of the heap.
