# Replay windows are outside the gateway's budget

Open. By the code, a member's watch through a gateway can grow by 0.8 kB for each event, up to 1.8 MB. Thousands of such watches could exhaust the heap.

It was [found by reading](../gateway-watches.md#a-smaller-client), and not measured. No test shows it.
