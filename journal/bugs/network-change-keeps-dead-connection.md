# `handleNetworkChange` keeps a dead HTTP/2 connection if a watch is open

**Open.** Found by a model-run review of the libraries' behavior, and shown on a real node and gateway.

**How it showed.** Behind nginx with HTTP/2, the first read after a change of networks took 15 s with an open watch, and 0.14 s without one.

**Cause.** OkHttp's `evictAll` skips a connection that still has a call, and the watch's thread releases its cancelled call later.

**Fix to try.** Replace the connection pool, also in the client that `HttpSubscription` derives.

**Test.** None. It is a race inside OkHttp, and needs an HTTP/2 proxy.
