# `handleNetworkChange` keeps a dead HTTP/2 connection if a watch is open

**Fixed.** Found by a model-run review of the libraries' behavior, and shown on a real node and gateway.

**How it showed.** Behind nginx with HTTP/2, the first read after a change of networks took 15 s with an open watch, and 0.14 s without one.

**Cause.** OkHttp's `evictAll` skips a connection that still has a call, and the watch's thread releases its cancelled call later.

**Fix.** `Gateways.closeConnections` replaces the connection pool, and a watch takes the current pool for each connection. A request that starts over can no longer take an idle connection before its eviction either.

**Test.** `DeploymentTest#replacesHttp2ConnectionWithOpenResponseAfterNetworkChange`.
