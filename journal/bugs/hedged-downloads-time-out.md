# Copies of one download share a slow link, and all time out

**Fixed.** Found by an independent, model-run test.

**How it showed.** `QuorateHttpClient` with 3 gateways reads 480 kB at 256 kbit/s. It starts a second and a third download while the first arrives, and times out after 20 s. With one gateway it takes 16 s.

**Cause.** `GatewayCall` sends the next copy after 5 s unless a whole body has been decoded.

**Fix.** The 5 s count from the last byte that any copy has received. Uploads had the same mistake, so bytes that the socket accepts count too.

**Cost.** A gateway that trickles its answer keeps the call until the timeout.

**Test.** `HttpProgressTest#sendsNoCopyWhileAnswerArrives`. No test covers uploads, because the buffers of loopback take a whole request.
