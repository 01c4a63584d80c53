# Polling watches of a lost shard delayed a page's other calls

**Fixed.** Found by an independent, model-run test of [the limit on streams](browser-watches-block-calls.md).

**How it showed.** Over HTTP/1.1, with 4 streams and 20 polling watches of a lost shard, a read of a healthy shard took 14.9 s.

**Cause.** The polls queued on the two free connections, each until the gateway gave up.

**Fix.** A page sends one poll at a time to such an origin. A poll is one request, so a failure reports `disconnected` at once.

**Cost.** Polls have one connection instead of two, so a healthy shard's polling watch waits up to twice as long behind those of a lost one.

**Limit.** Each tab has its own queue, so with two such tabs a call can wait for one poll.

**Test.** `polling.test.ts`.
