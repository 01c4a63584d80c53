# Fault tolerance under `leave` and disk limits

## Problem

An independent, model-run test found two faults on real nodes.

- An operator replaced one of 3 machines: start the new node, run `leave` on an old one. The new node was not eligible yet, so the shard shrank to 1 owner for 23 s,
  and `status` said "at target". One lost disk then lost 50 of 50 records, because the other former owner had deleted its rows.
- Beside 3 nodes without a disk limit, 4 exceeded theirs. They kept their votes, and 0 of 10 writes committed.

Both rules counted the wrong peers: the first only those that were eligible at that moment, the second also those that cannot write.

## Options for `leave`

| Option | Result |
|---|---|
| The command waits for a pending node, and the owners shrink as before | A spare that stops after the check still leaves one owner, and so does the Java API |
| Consent only below 3 owners | 7 owners silently become 5, which is the same mistake |
| **Consent for every shrink, enforced by the owners** | Chosen. It is the mode that a sibling already used, so no new state is needed |

The command also predicts the result from the network's status (`LeaveCheck`), so that it can wait, or refuse before the node drains. A wrong prediction costs a timeout, never a copy.

## Options for full owners

| Option | Result |
|---|---|
| Count a full owner as failed | It would be left out of elections that need it, and one of 3 would never rejoin |
| Shrink whenever owners are full | Writes stop once a majority is full, so the others with an equal limit stay just below it. The shard gives up 4 copies and is full again at once |
| **Shrink if two machines can grow by a quarter** | Chosen. Two are the quorum of the smallest shard. The first version counted two volunteers, which cannot be one; a second model-run test found that |

Wrong guess: that the regular heartbeats would report the room in time. An idle owner's report was up to 14 s old, and `keepsSevenCopiesIfOtherOwnersAreNearTheirLimits` shrank to 5. A change is now sent at once.

## The other rules that count owners

| Rule | Finding |
|---|---|
| A leaving owner was replaced before a failed one | With one spare, the failed owner stayed. Without consent the failed one now goes first |
| During a grace period, a plan ignored all substitutes | It shrank for a leaving owner that they could replace. Fixed |
| A `leave` counted as a repair, which defers old outcomes and may appoint before the copy ends | Each `leave` could remove a copy of them. It now waits for the whole copy |
| An owner that clients cannot reach counted as running | It now counts like a full one |
| A former owner deleted its rows at once | After a shrink to one owner it keeps them for `recover`, until the shard has grown |
| `at_target` compared with the lowered target | It is false while running nodes allow more owners |
| A pending `leave` during a shrink for an outage | The smaller shard could spare the node, and then never grew back. Found by a second model-run test. The leave now rests until the shard has its former size (`LeaveGuard`). Pinning the node as an owner would have needed that size in every heartbeat |
| A `leave` while one zone has a temporary majority | Judged by the current owners, it lowered nothing. Found by the same test; it is now judged by what the running nodes allow |
| A shrink for failed owners | Never lowers the number of spare owners: 6 of 7 and 5 of 5 both have two |
| SIGTERM and `drain` | Shrink nothing. The stopped node then counts as failed |
| An owner that has restarted and failed to copy counts as running | Kept. It is tried again after 20 s, and `fault_tolerance` does not count it |
