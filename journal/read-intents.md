# A snapshot as a link in a chain of appends

**Problem.** An append in a [chain](append-floor.md) keeps its locks for about 2.5 s. A snapshot of two such records waits that long for the appends below its timestamp.
Its [validation](read-order.md) then finds later ones, and the read repeats; see [the bug](bugs/append-chain-stalls-reads.md).

The validation excludes this cycle: the snapshot misses M, M or a successor ends, J starts with a slow clock, and J precedes an append that the snapshot includes.
Appends exclude the same cycle among themselves with the floor.

**Decision.** The snapshot takes part in that protocol, with a volatile *intent* on each key in place of a lock.

1. It installs the intents. The replies are its freshness check, and give its timestamp `s`.
2. Owners answer each later append as if an earlier one had announced a floor check. That append then ends only after it has raised the floor above `s`.
3. Beside its read, the snapshot waits until each lock below `s` is ready or has announced a check. It then checks that the floor is at most `s`.
4. Its validation asks for a quorum whose intents still exist.

Everything that precedes the snapshot has then started before the floor passed `s`, and everything that follows it ends later.
A write that cannot use the floor is not delayed: it ends the intent, and the snapshot is validated as before. After two tries it uses a barrier.

Simulated: 3 nodes, 12 transactions a second that append to 5 of 60 ledgers, and one snapshot a second for 30 s. Seed 1, one run each. Times are p50 / maximum in seconds, with a resolution of 0.08 s.

| Delay of appender; of reader | Keys read | Snapshots before | With intents | Appends before | With intents |
|---|---|---|---|---|---|
| 150 ms; 10 ms | 2 | 6.6 / 18.2 | 1.9 / 2.3 | 2.6 / 6.2 | 2.6 / 2.7 |
| Both 50 to 300 ms | 2 | 9.1 / 17.2 | 3.1 / 4.0 | 2.8 / 8.7 | 2.6 / 5.5 |
| The same | 5 | 10.5 / 16.5 | 3.4 / 3.9 | 2.8 / 15.3 | 2.7 / 5.2 |

**Cost.** Such a snapshot takes up to three more rounds, two of them beside its wait. An append to several records that follows an intent waits for the floor, about 1.5 s, or for the snapshot.
If the reader has vanished and the floor is unavailable, it waits for up to 8 s. A member with `read` can cause that wait on up to 128 keys of a node at a time.

| Rejected on paper | Why |
|---|---|
| Ask the decision owners whether the later appends have committed | A successor can pass one that has not, and end. |
| A barrier for each reader, at once | At this load about a third of the appends would be deferred. Each passes the barriers that were set meanwhile, and fails their readers. |
| A shared barrier with a longer period | It needs twice the duration of a lock, so a read takes up to three times that. |

`ReadIntent.tla` extends `Ordering.tla` with one snapshot. It has no second reader, and no successor on a key that is not read.
