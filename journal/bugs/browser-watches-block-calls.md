# Six watches in a browser block every other call

**Fixed.** Found by a model-run review of the libraries' behavior, and shown on a real node and gateway.

**How it showed.** In Chromium, with 6 open watches, `getSnapshot` times out. With 5 it succeeds.

**Cause.** Each watch keeps a request open, and Chromium allows 6 HTTP/1.1 connections to one host and port. The gateway speaks only HTTP/1.1.

**Fix.** In a browser, at most 4 watches keep a stream to one gateway, counted across the app's tabs with Web Locks. A further watch reads a snapshot every 2 s, reports `polling`,
and takes a stream once one is free. If the timing of a request shows HTTP/2 or later, the limit is [80](http2-watches-block-calls.md).

**Rejected.** One stream for all watches would be limited to the 64 keys of a snapshot, would fail with any of its shards, and would not help a second tab.

**Cost.** Over HTTP/1.1, a watch beyond the fourth gets a change up to 2 s late. Without Web Locks, as on an insecure origin, each tab counts only its own streams.

**Test.** `cross-origin.test.ts`, with eight watches in two tabs.
