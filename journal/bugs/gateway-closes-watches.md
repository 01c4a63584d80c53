# The gateway closed healthy watch streams

Found by a test that failed now and then, and by an independent, model-run test of the gateway.

**Symptom.** Idle streams ended when `--client-timeout` was 1 s or 2 s. With 512 MiB, 138 of 200
streams ended when their value grew to 256 KiB.

**Causes.**

1. Jetty's idle timeout fails a write that is in progress when it expires. It could coincide with a
   stream's comment, and likewise with the response to a request that had waited for the network.
2. Each stream kept its latest snapshot, and reserved its size only after the download. With the
   budget full, it could only end.

**Fix.** The idle timeout runs only while a body is read; `ConnectionDeadlines` already covers headers
and writes. A stream's watch no longer downloads large values (`watchSmallSnapshots`). The stream
waits for the budget, reads a snapshot, sends it and frees its share.

**Cost.** An event with more than 64 KiB of values takes two more read rounds. Not measured.

**Tests.** `GatewayWatchTest`. `GatewayGuardTest` has its timeout of 1 s again.
