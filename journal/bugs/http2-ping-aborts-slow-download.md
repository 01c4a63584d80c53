# A ping aborts a slow download over HTTP/2

**Fixed.** Found by an independent, model-run test.

**How it showed.** `QuorateHttpClient` reads 1 MB through nginx with HTTP/2 at 256 kbit/s. Each connection ends after at most 16 s, and the download starts over. Two runs timed out after 90 s, and one took 81 s. HTTP/1.1 takes 33 s.

**Cause.** Inferred from the timing: the client pings every 8 s, and the reply waits behind the response. OkHttp then fails the connection, although data keeps arriving.

**Fix.** `ConnectionMonitor` replaces the pings. If a connection with a request is silent for 6 s, it sends a request for `/health/live`, and after 14 s of silence it closes the connection.
Any byte of any response ends the silence. With HTTP/1.1 alone, a call to an only gateway would wait on a dead connection until its timeout.

**Cost.** An idle connection is no longer checked, so its next call finds that it is dead, within 16 s.

**Tests.** `DeploymentTest`: `keepsHttp2ConnectionDuringSlowDownload`, with nginx behind a relay of 8 KiB/s, and `replacesHttp2ConnectionThatDropsEveryPacket`.
