# Admission without a standing queue

This replaces the ageing ranks and the limiter of [waiting for admission](admission.md).

## Problem

- Above the capacity, admitted bookings waited 5 to 8 s at the median, and a third of the refusals took over 2 s. Ageing ranks made
  the clients a queue that an open loop always filled.
- A step to 20 times the capacity committed almost nothing for 10 s. Rejections, then retransmissions, then route requests took all of the
  nodes' time, and the rounds of admitted calls waited behind them.
- The limit oscillated by a factor of 10. It came from a histogram of ranks, and one owner had about 3 samples below the limit in its 500 ms.
- On 1,000 nodes only 35 calls were deferred, but 3.3% sent a query first, which was the top cause of the slowest 1%. By the code, any node with a
  limit warned each client that asked it for a route, and a stall of its machine gave it one.

## Method

`simulate` with 7 nodes, `--cpu-slowdown 20`, 2,000 clients and 20,000 records. The load is half of the capacity, with a step from second 5 to 30.
Before the change, a closed loop commits 45 bookings/s of `standard`, and 29 of `lending-rights`. The steps are 260 and 1,040 a second,
or 150 and 600, so slightly above their names. Goodput counts the commits that *end* in seconds 6 to 31. No coordinator vanishes unless stated,
because the observer's reads and resolutions for them are exempt, and grow with the step. Latencies are p50 / p99 in seconds.

| Load; seeds | Goodput before | After | Admitted calls before | After | Refusals above 2 s | Last refusal after the step, s |
|---|---|---|---|---|---|---|
| `standard`, 5 times; 1 and 2 | 67%, 79% | **81%, 82%** | 5.2 / 12.0 | **1.3 / 4.8** | 28 to 36% → 3 to 4% | 4.3 → 1.1 |
| 20 times | 32%, 37% | **69%, 72%** | 6.1 / 12.4 | **1.5 / 5.7** | 28% → 4% | 7.4 → 2.1 |
| Members, 5 times; before only 1 | 64% | **75%, 79%** | 7.6 / 15.7 | **2.1 / 4.9** | 31% → 2% | 4.3 → 1.0 |
| 20 times | 41% | **65%, 60%** | 8.6 / 13.7 | **3.3 / 9.9** | 43% → 3% | 4.1 → 2.3 |

| Other loads, seed 1 | Before | After |
|---|---|---|
| Commits/s with vanishing coordinators: `standard` at 5 and 20 times; members at 5 | 21.1; 10.2; 13.1 | 22.0; 19.2; 15.2 |
| 10 members' bookings and 200 snapshots a second: bookings that commit | 42% | 100%, in 1.3 / 3.6 |
| The closed loop, commits/s; none is refused | 45.2 | **41.3** |
| 80% of the capacity | | None is deferred |

The slow refusals are those of the first seconds, whose first rounds were dropped. In seconds 15 to 30 they are at most 1%.
The closed loop loses 9%, because the limit now keeps the loop at 94% and its callers pay for queries.

All of these figures precede the rule that only a quorum refuses a call, which adds a query to some refusals of the first seconds.

## Real nodes

Seven nodes shared one core under C1, with vanishing coordinators, 18 bookings/s and a step to 180 or 720. The machine had a load average of about 60, and its speed varied:
in three of these runs the nodes refused calls before the step. No run had a violation, and the core was always at least 95% busy.

| Build | Commits/s at 5 times | Admitted calls | Refusals above 2 s | Commits/s at 20 times | Admitted calls |
|---|---|---|---|---|---|
| Before | 18.7; 19.4 | 6.2 / 13.3; 7.0 / 16.8 | 23%; 22% | 5.4 | 9.0 / 18.5 |
| Before the last three rows of the next table | 21.5 | 1.5 / 5.0 | 2% | | |
| **After** | **10.0; 10.2** | 1.7 / 6.0; 1.5 / 4.3 | 2%; 4% | 13.5 | 1.8 / 8.5 |
| After, and a growth whenever the delay is below 50 ms; not kept | 11.8 | 1.6 / 7.6 | 14% | | |

**At 5 times, these nodes now commit half as much as before.** The cause was not isolated. In the first 10 s they make about 500 key agreements a second for rejections, which the budget then
subtracts, and the capacity grows back slowly. Later they handle 1,900 datagrams a second where the long queues of the earlier build had about 3,000, so a short queue probably loses the gain of long batches.
The simulator charges for neither. The cost of a rejection in the budget, and the slower growth, are the first things to measure again on a quiet machine.

On 1,000 nodes, waits for admission fell from 1.2 to 0.04% of the bookings. But 629 calls were refused below the capacity, after one round trip, while single nodes were saturated.
By the code, one owner's rejection ended a round whose other replies were late or only corrected the route, and its limit then refused the call. So did that of a delegate, or of a former owner that got a query.
Only the limits of a quorum refuse a call now. That was not rerun at full size.

## Steps

Each row is on top of the last, with seed 1 and one run. Runs of one build differ by about 10%.

| Build | Commits/s at 5 times | At 20 times | Note |
|---|---|---|---|
| Before, with vanishing coordinators | 21.1 | 10.2 | |
| The rank in the header; rejections last, 8 in a batch; a limit from the offered rate; refusals under a sustained excess | 24.2 | 1.8 | Too few clients got a rejection, so they all asked for routes |
| Route requests last too, and a third of a batch for rejections | | 12.8 | |
| The same, without vanishing coordinators from here on | | 31.8 | Closed loops were refused, and then stayed so |
| A correction towards a delay of 60 ms; below 2.5 times the capacity, calls wait for 1.2 s | 32.5 | 28.3 | Admitted calls took 1.8 / 8.5, and it oscillated every 15 s |
| A correction towards a utilization of 92% | 33.6 | 29.9 | 1.3 / 4.2 |
| 94%; a sustained excess needs 2.4 s of backlog, where it needed 1.5 s | 32.9 | 25.5 | A busy record's adds were refused otherwise |
| Rejections count against the budget, and a delegate's as a whole first round | 35.8 | 22.2 | Members' slow refusals fell from 10 to 1% |
| A surge is limited at the call that fills the allowance, and queued datagrams follow the new limit | 34.4 | 30.8 | |
| A slower growth; keepalives without a nonce come last | 35.4 | 30.7 | |

The slower growth was undone after these runs, and after those of the real nodes. With it, `SettlementBoundScenarioTest` admitted 995 of its 5,000 declines, where it requires over 1,000.
It admits 1,029 now, and would admit 1,090 if the wait of recoveries did not lower the capacity.

## What failed, and wrong guesses

- **A class of ranks for retries, ahead of new calls,** needs no weights, and is almost a queue. The calls of the first second then returned together, and
  were all admitted before the rate showed them: 13.9 commits/s at 20 times. A retry now draws from the first 1/n of the class.
- **A target delay** in place of a utilization. The queue integrates the error, and at 100% the retransmissions and recoveries make each call dearer.
- **Refusing at once under any sustained excess.** A refused caller returns sooner than an admitted one, so one mistake kept a closed loop at 24 to 76% refused.
- **Judging that excess by the offered rate alone.** After a mass kill, members' queries named fewer keys than their first rounds had, and calls waited 11 s for a refusal.
  Queries now name the declared keys, and say whether the call is overdue.
- **One owner for all of a client's queries** saves key agreements, but the other owners then saw no offers of a gateway, and limited nothing. Only a client that
  asks less than twice a second keeps its owner.
- **An idle time counted fully in the average,** which hid the surge after it for seconds.
- **Ordinary retransmission delays for admitted calls,** in place of 1.2 s, gained nothing: 32.8 against 32.9 commits/s, and for members 18.0 against 20.9.
- **Ignoring the wait of recoveries in the correction** let one of 1,356 orphans settle late.
- The earlier entry found that dropping first rounds unread gains little. It had no rank outside the encryption, so it dropped the admitted ones too, and did not count what it dropped.

## Limits

- Members at 20 times commit only 11 to 16 a second in seconds 15 to 30. Each ID that was partly admitted at the step costs two aborts 15 s later, one for the delegate's own ID.
- Rejections use a node's idle time, which nodes that share a core take from each other. A new client is spared its key agreement only if there is none.
- The limit is that of a shard's quorum, so its busiest owners can stay saturated. With 21 nodes at a slowdown of 40, and the earlier floor of 50 keys/s above
  their capacity, 2 IDs settled late. With the floor at 25, none did.
- [Returning nodes](bugs/returning-nodes-close-admission.md) still saturate slow owners.
