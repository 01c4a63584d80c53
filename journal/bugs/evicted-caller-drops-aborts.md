# A gateway dropped the aborts of an evicted caller

**Fixed.** Found by a model-run reading, and reproduced with a real gateway and node.

**How it showed.** A member got 504 for an ID that no node had seen, and 256 other members then called the gateway. The ID had no outcome after 60 s, although the gateway kept running.

**Cause.** The [abort](unknown-id-never-settles-unasked.md) is a timer of the member's client, which the gateway closed as its least recently used one.

**Fix.** The gateway's own client takes over those IDs, with their due times. With a member's invite it may not abort them, so such a gateway keeps up to 256 evicted clients that have any.

**Cost.** Up to 256 more clients and sockets, in a gateway with a member's invite.

**Limit.** Beyond those clients, or the 4,096 IDs of the gateway's own, an ID gets its outcome when it is resolved.

**The same mistake elsewhere.** An independent, model-run test found that the eviction also ended the locks of a function between its read and its `PUT`. Among 600 active members, a function of 2.5 s starved on a busy key.
The gateway now evicts no client that holds such locks. And a `PUT` with a deadline, for which no node told the time, got 503 and no abort. It is now unknown, and aborted like any other.

**Tests.** `EvictedCallerTest` and `RequestWithoutDeadlineTest#isUnknownIfNoNodeTellsTime`.
