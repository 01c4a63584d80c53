# Copies of one download share a slow link, and all time out

**Open.** Found by an independent, model-run test.

**How it showed.** `QuorateHttpClient` with 3 gateways reads 480 kB at 256 kbit/s. It starts a second and a third download while the first arrives, and times out after 20 s. With one gateway it takes 16 s.

**Cause.** `GatewayCall` sends the next copy after 5 s unless a whole body has been decoded.

**Fix to try.** Count the 5 s from the last byte received.

**Test.** `HttpProgressTest#sendsNoCopyWhileAnswerArrives` is expected to fail. It shows the needless copy, and shapes no link.
