# The staged commit

## Problem

At fff348e9 a booking took five one-way delays: two for its reads, and three for a commit whose writes were [conditions of the proposal](conditional-writes.md).
Its p99 was a chain of rivals, and each link of the chain took 846 ms from a rival's round 2 to its waiter's read.
The [rules](../docs/protocol/transactions.md) are in the manual, and [the models](staged-commit-model.md) have their own entry.

Times are p50 / p99 in ms, from `simulate --profile standard --scale 0.05 --duration 30s --warm-up 8s` unless stated. One seed's p99 varies by about 60.

## Options

These are means of three seeds, measured with a prototype.

| Option | Result | Decision |
|---|---|---|
| Conditions, as at fff348e9 | 1,037 / 2,049, with 372 datagrams | Kept for voted keys and large writes, and as a client option |
| Conditions, and waiters that believe the learner | 1,036 / 1,767 | It brings back `revival-lowers-version-in-healthy-shard` |
| Conditions without backups | 1,244 / 2,557 | Slower |
| `STAGED` | 886 / 1,589, with 252 datagrams | Built |
| With relays | 883 / 1,508, with 268 datagrams | Built |
| With waiters that believe the learner, and no relays | 883 / 1,536 | Slower than relays, and unsafe in a revival |
| With an early promise for orphans | 883 / 1,476; the p99.9 of `hot-record`'s other bookings rose from 5,560 to 11,090 | Not built: the gain is within the spread |
| `STAGED` with the values | Not measured: about 10 kB more a booking | Not built |
| Only the coordinator counts | Not measured: 13% of coordinators vanish after round 2 | Not built |

## Each change's gain

| Change | Seed 1 | Seed 2 |
|---|---|---|
| fff348e9 | 1,037 / 2,045 | 1,038 / 2,111 |
| The staged commit with relays | 883 / 1,578 | 883 / 1,526 |
| The same on 100 nodes (`--scale 0.1`) | 885 / 1,573 | 899 / 1,747 |
| On 100 nodes, with fewer repeated questions | 888 / 1,596 | 896 / 1,660 |
| On 100 nodes, with the relays of two shards (not kept) | 888 / 1,550 | 898 / 1,983 |
| On 100 nodes, with `ABANDON` pushed to the record owners (not kept) | 888 / 1,570 | 892 / 1,802 |

The last three rows are within the spread. Of the slowest 1% on 100 nodes, 21 bookings waited for a chain of rivals, 9 for an orphan and 1 for one live rival.
The commit itself has a p99 of 0.52 s, which is its limit, so the rest of the tail is in the reads.

A `commit` with expected versions now takes read locks in the round that locks its receipt. It takes 4 one-way delays for an administrator and 6 for a member.

## Where the product differs from the prototype

| Prototype | Product | Reason |
|---|---|---|
| Merged stores with all quorums prove a commit | A revival commits only what an owner knows, and otherwise expires the ID | The stores may be restored from just before a renunciation. The price is `revival-expires-unannounced-commit`. |
| A request names the relays' addresses | It names one shard, and each owner looks up the route | A member could direct copies to any address |
| Any owner that takes itself for the learner renounces | The request names the learner | Two owners can hold that belief |
| A member's receipt with another writer means `ABANDON` | The recovery delivers the receipt | A member could split its own payment |
| A write may skip versions | Such an attempt uses conditions | Its lock ends at a version that does not prove it |
| Every unprepared key gets a break ballot | A quorum that never granted the lock needs none | A forged `STAGED` would fill the break registers |
| No limit on break registers | From 8,192 on a node, its grants turn staging off | A recovery cannot be refused, so the limit has to act on new attempts. A member with real read locks can cause that, which costs only speed. |

A healthy key's later version would prove a commit whose other key was revived. That is not used: the ID expires, which the guarantees permit.

## Wrong guesses

- Keepalives of members had once been removed because a scenario failed with them. The cause was elsewhere: a delegate counted its own wait for a lock as the member's silence.
- A later version seemed to prove a write whenever the generation is unchanged. An independent, model-run test adopted copies from different times, in which a rival had followed a renunciation,
  and got half a commit. The first fix distrusted that version, and the same test then lost half of a reported commit in a clean move. Owners now consult their stored ring of applied commits.
- A second shard of relays and a pushed `ABANDON` each seemed to shorten the chains. Neither is measurable.
- A random run found a page of a listing and an execution that order two commits differently. It seemed new, but conditions give the same history; see `page-and-execution-disagree`.

## Changed tests

| Tests | Change | Reason |
|---|---|---|
| `ConditionalWriteScenarioTest`, the users of `CarriedProposal`, `waitersCommitInOrderWithNoAnnouncementAndNoRetry` | Run with conditions | They test rules of that path, which remains |
| `servesRecordOfVanishedCoordinatorWhoseOtherRecordShardIsLost`, `abandonsAttemptWhoseWriteWasInFlightWithoutRevival`, `majorityRestartsAfterCommitInLostEpoch` | Run with conditions, and have a staged twin that is an expected failure | The accepted loss of availability |
| `RevivedAcceptScenarioTest`, `RevivedOutcomeScenarioTest`, `subscriptionRevealsNoKeyValueOrFingerprint`, one each of `ForkedLockScenarioTest` and `UnopenedRevivalScenarioTest`, two of `TrafficScenarioTest` | Run in both modes | The messages differ |
