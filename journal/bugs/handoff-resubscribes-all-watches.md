# A handoff made every watch subscribe again at once

With 30,000 idle watches on 9 nodes that shared 2 cores, a handoff delayed commits by 6.6 to 9.6 s, against about 0.1 s with none.
Each of the 7 owners dropped all subscriptions of the ended epoch, and sent its notices with no pacing. Each notice caused a request to 7 owners.

| Option | Verdict |
|---|---|
| A random delay at the client | It does not know how many watches there are, so any delay is too long for one or too short for many. |
| No notice; the renewal finds the new owners | A watch is 20 s late if all its owners change, as in a shard with one owner. |
| Paced notices in the queue of commits | That queue takes the keys in turn, so a commit would wait behind thousands of moved keys. |
| Owners that stay keep their subscriptions; one that leaves sends paced notices after those of commits | Chosen. |

A subscription only prompts a read, so it needs no epoch. `WatchScenarioTest#handoffMovesSubscriptionsAtBoundedRate` failed before the change.
