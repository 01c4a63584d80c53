# A queued update holds no lock

A guarded update that does not fit beside the pending ones waits in its key's queue. Its turn used to
be a *reservation*: a durable shared lock that readers and other updates passed, and that the vote later
turned into a real lock. No model covered that, and it caused three wrong answers:
[lost-add](bugs/lost-add.md), [lost-add-after-restart](bugs/lost-add-after-restart.md) and
[duplicated-append](bugs/duplicated-append.md).

The turn is now an *admission*. The request has the mode `QUEUE`, and a claim in place of a change. An
owner that has room answers `ADMITTED` and keeps the request in its volatile queue, where it counts against
younger requests until the attempt's vote or outcome replaces it. It is never stored, merged, applied or
reported to a reader. The vote is a first vote, with the current timestamp floor.

The queue therefore only withholds grants, and `Guarded.tla` already lets an owner withhold any grant.

A node drops the reservations in a store of an earlier release when it starts.

| Rejected | Why |
|---|---|
| Keep reservations, and model them | Every merge, read and late message would still need a case for them. |
| Queue with a provisional lock | A lock at a minority counts in the guard checks of the updates that it waits for. |
| Admit without keeping room | All waiters would vote at once, and the oldest would not get the freed units. |

**Cost.** The admission of a crashed client keeps its room until its queue entry expires, after 4 to 5 s. A
reservation ended with its attempt's recovery, after about a slow round trip. An admission needs no sync.

A sell-out became slower. These are single runs of `quorate simulate --profile sell-out --guarded --scale 0.007
--duration 30s --warm-up 1s`, with no refusal while in stock. The second commit has other fixes too, so the share of
this change is unknown.

| Commit | Sold out after | Sale bookings, p50 / p99 | "Sold out" answer, p50 / p99 | Snapshots, p99 |
|---|---|---|---|---|
| 3d07617 | 16.9 s | 0.85 / 4.2 s | 0.67 / 0.97 s | 6.5 s |
| d12a576 | 19.9 s | 2.0 / 7.0 s | 1.4 / 3.7 s | 16.5 s |
