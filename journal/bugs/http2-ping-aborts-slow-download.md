# A ping aborts a slow download over HTTP/2

**Open.** Found by an independent, model-run test.

**How it showed.** `QuorateHttpClient` reads 1 MB through nginx with HTTP/2 at 256 kbit/s. Each connection ends after at most 16 s, and the download starts over. Two runs timed out after 90 s, and one took 81 s. HTTP/1.1 takes 33 s.

**Cause.** Inferred from the timing: the client pings every 8 s, and the reply waits behind the response. OkHttp then fails the connection, although data keeps arriving.

**Fix to try.** Detect a dead connection by the time since its last byte. Without pings, or with HTTP/1.1 alone, a call to an only gateway would wait on a dead connection until its timeout.

**Test.** `DeploymentTest#keepsHttp2ConnectionDuringSlowDownload`, an expected failure, with nginx behind a relay of 8 KiB/s.
