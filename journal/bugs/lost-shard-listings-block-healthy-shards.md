# Listings of a lost shard delayed the calls to healthy shards

**Found by** an independent, model-run test, on 12 nodes behind one gateway. While 50 callers retried a listing on a shard without a quorum,
calls to a healthy shard took a median of 5 s, and half of its reads got 503.

**Cause.** A client had one window for all calls. A call without a reply shrinks it, down to 32, and a page with the default limit weighs 16.
Two such pages filled the window, and every other call queued behind the rest.

**Fix.** A call whose first keys include a silent shard uses a second window. A shard is silent from the first lookup that its silence
causes until a quorum replies. The record of outages would not do: it starts after 8 s and expires every minute.
Exempting those calls would not do either, because overloaded owners are silent too.

**Cost.** An overloaded network can get 32 more calls from a client. Calls that have entered the first window before the silence
is noticed still delay others once, for up to 5 s. All silent shards share the second window.

**The gateway's budget.** Its members share one memory budget for pages, in which a page of a lost shard kept its reservation until it failed.
In the tester's one run with 150 members, that delayed other listings by 3 s. Once half of the budget is in use, a listing now first reads one key of its partition, which needs no reservation.
Listings of a lost shard therefore hold about half of the budget at most, and each page of a busy gateway takes one more round trip. That run was not repeated.

**Tests.** `LostShardListingScenarioTest` and `UnansweredListingTest`.
