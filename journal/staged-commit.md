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

An automatic choice of conditions for a shard with no spare owner has not been tried.

## Independent test

An independent, model-run test ran 9 to 14 node processes through link cuts between the two rounds, kills, pauses, wipes, an upgrade from fff348e9 and a revival.
Its 9,900 IDs had 857 staged resolutions, 88 renunciations and no violation. It found the two faults of adoption above by reading the code. It did not run modified clients, forks or imports.

## Changed tests

| Tests | Change | Reason |
|---|---|---|
| `ConditionalWriteScenarioTest`, the users of `CarriedProposal`, `waitersCommitInOrderWithNoAnnouncementAndNoRetry` | Run with conditions | They test rules of that path, which remains |
| `servesRecordOfVanishedCoordinatorWhoseOtherRecordShardIsLost`, `abandonsAttemptWhoseWriteWasInFlightWithoutRevival`, `majorityRestartsAfterCommitInLostEpoch` | Run with conditions, and have a staged twin that is an expected failure | The accepted loss of availability |
| `RevivedAcceptScenarioTest`, `RevivedOutcomeScenarioTest`, `subscriptionRevealsNoKeyValueOrFingerprint`, one each of `ForkedLockScenarioTest` and `UnopenedRevivalScenarioTest`, two of `TrafficScenarioTest` | Run in both modes | The messages differ |

## Against the release

fff348e9 and cba620b9 ran in turn on an otherwise idle virtual machine with 32 cores (AMD EPYC), with seeds 1 to 3. Ranges are over those runs, times are in ms, and no run had a violation.
cba620b9 also has the other changes since the release, among them the simulator's random streams, so one seed does not give both commits the same bookings.

### Node processes

`quorate bench --profile NAME --scale 0.05 --warm-up 20s --duration 30s --seed N`: 50 nodes and 150 bookings/s. A run has about 3,000 latencies, so its p99.9 rests on three.
Every booking whose client stayed committed, and no lock was left.

| Measure | `standard`, fff348e9 | `standard`, cba620b9 | `lending-rights`, fff348e9 | `lending-rights`, cba620b9 |
|---|---|---|---|---|
| p50 | 1,114 to 1,120 | 928 to 934 | 1,342 to 1,376 | 1,141 to 1,164 |
| p99 | 2,163 to 2,456 | 1,597 to 1,773 | 2,397 to 2,530 | 1,764 to 1,874 |
| p99.9 | 3,719 to 4,644 | 2,487 to 3,252 | 2,987 to 3,562 | 2,426 to 2,832 |
| Node CPU for a booking | 70.7 to 76.7 | 65.2 to 68.2 | 73.6 to 80.7 | 71.2 to 75.3 |
| Datagrams from nodes for a booking, with about 10 replies to observers | 257 to 260 | 164 to 169 | 304 to 309 | 204 to 206 |
| Datagrams from clients for a booking | 86 | 72 to 74 | 22 | 24 |
| Client traffic for a booking, kB | 56.3 to 56.7 | 47.8 to 48.6 | 10.8 to 11.1 | 11.1 to 11.2 |
| Lock release, p50 | 1,211 to 1,229 | 1,180 to 1,203 | 1,188 to 1,214 | 1,192 to 1,247 |
| Lock release, p99 | 2,386 to 2,747 | 2,270 to 2,579 | 2,490 to 2,564 | 2,261 to 2,416 |
| Longest settlement, as polled, s | 17.5 to 19.3 | 17.5 to 25.4 | 17.5 to 25.5 | 17.5 to 25.4 |

Both profiles still miss their targets. Nodes send a third fewer datagrams, but their median CPU time falls by only 12% and 4%, and the second is within the spread.
The release's own figures for `standard` were 1,100 to 1,120 / 2,120 to 2,480, with 69 to 75 ms of CPU. The full size was not measured again.

### Simulated

`quorate simulate --profile NAME --scale 0.02 --warm-up 8s --duration 30s --seed N`: 20 nodes and about 1,800 bookings, so a p99 varies widely.
`regional` had `--scale 0.005 --nodes 30 --duration 110s`, which includes its partition and not its kill. No shard lost its quorum, so these runs say nothing about that case.

| Profile | Measure | fff348e9 | cba620b9 |
|---|---|---|---|
| `app` | All clients | 1,270 to 1,286 / 4,592 to 6,924 | 1,161 to 1,187 / 6,681 to 6,974 |
| | Normal links | 1,258 to 1,274 / 2,755 to 3,033 | 1,145 to 1,160 / 2,675 to 3,086 |
| | Answered | All | All but one booking in each of seeds 1 and 3 |
| `harsh` | Bookings | 1,035 to 1,115 / 3,364 to 5,090 | 885 to 942 / 3,163 to 4,102 |
| | Snapshots | 870 to 991 / 2,444 to 5,022 | 873 to 930 / 2,579 to 3,533 |
| | Busy records: committed; p50 | 60 to 69%; 12,040 to 15,411 | 75 to 78%; 1,780 to 9,711 |
| | Lock release, p99 | 5,026 to 9,921 | 3,960 to 10,634 |
| `standard --guarded` | Bookings | 972 to 997 / 1,446 to 1,516 | 988 to 1,000 / 1,457 to 1,482 |
| | Snapshots | 871 to 885 / 2,288 to 2,543 | 870 to 890 / 2,308 to 2,430 |
| `hot-record` | Other bookings | 1,015 to 1,038 / 2,495 to 3,032 | 863 to 878 / 1,945 to 2,668 |
| | Commits/s on the record | 0.73 to 1.27 | 1.03 to 2.03 |
| | Lock release, p99 | 6,607 to 9,997 | 7,933 to 8,608 |
| `regional` | Committed, with the clients that were cut off | 92.6 to 93.4% | 93.3 to 93.7% |
| | With quorums, during the partition; all committed | 1,188 to 1,231 / 2,216 to 3,633 | 1,056 to 1,076 / 2,740 to 3,537 |
| | After it | 1,154 to 1,209 / 2,104 to 2,765 | 977 to 1,041 / 1,842 to 2,168 |
| | Lock release, p99 | 2,531 to 3,761 | 2,303 to 4,998 |

`app` may have regressed: two bookings failed where none had, and the p99 of all clients, which includes the slow links, is at the top of the earlier range. Neither was diagnosed.
Its normal links gain only in the median, and guarded bookings gain nothing. The release's figure for those links was 1,290 / 3,160, from one run.
