# The change feed

**Problem.** An app's server could learn what had changed only from `export --since`, which moved 66 MB for one change. The target for one change among
1,000,000 records is 1% of a full export's bytes, with no booking waiting for it. The result is 0.003%; [the earlier figures](earlier-figures.md#the-change-feed) have the setup.

## Choices

[Protocol](../docs/protocol/reads.md#change-feed) has the steps. The rejected options were not built.

| Question | Choice | Rejected |
|---|---|---|
| Which records does an owner list? | All above the cursor, so a recent key repeats | Only those up to the mark. A key that changes every second would never be reported. |
| An update that is committed and not folded | It is listed like a record | Holding the cursor below it, as first designed. The report would depend on a fold. |
| Which timestamp of a lock holds the cursor? | That of its request | That of its grant. Other votes can commit below it (`BoundByGrant` in the model). |
| Whose clock gives the mark? | The earlier of the client's and the owner's | The client's alone. A fast one would cost every commit a confirmation. |
| Who detects a reset? | The owners | The client, whose cached route may be older than the reply's configuration |
| The form over HTTP | Pages, with the cursor in a POST | A GET: 200 shards exceed a proxy's limit for a URL. A stream: no cursor until its end. |

`model/Feed.tla` has one shard and one key. It has no pages, forks or rolled-back disks, and takes the following snapshot from `Snapshot.tla`.
Its first version failed, because it expected a report of a commit that the revival had lost.

## Bookings beside a first poll

The first version served every page at once, on the guess that a page of 512 KiB is too short to matter. It was wrong.
Pages of more than 16 leaves now use the node's background budget, where a later request of a scan replaces a queued one. Both changes were measured together,
in 3 runs before and 3 after, not alternately.

| Large pages | Bookings: median | 99th percentile | First poll | Its bytes |
|---|---|---|---|---|
| At once | 88 to 99 ms | 247 to 316 ms | 9.9 to 15.5 s | 183 to 192 MB |
| In the budget | 35 to 37 ms | 78 to 136 ms | 9.4 to 10.5 s | 160 to 165 MB |

The median without a poll was 14 to 22 ms. Each of the 9 nodes may use a quarter of a core, and the machine had 3.
A first poll moves more bytes than an export of such small records, because every owner sends its keys.

## Times by interface

Each range covers 3 polls, including a cold one. All but TypeScript's on 10 records are from before the background budget.

| Interface | 10 records: first poll | One change | 1,000,000 records: first poll | One change |
|---|---|---|---|---|
| Java over UDP | 14 to 118 ms | 13 to 27 ms | 11.4 to 12.4 s | 7 to 13 ms |
| Java over HTTP | 27 to 242 ms | 21 to 24 ms | 11.5 to 13.3 s | 9 to 18 ms |
| TypeScript | 28 to 138 ms | 24 to 29 ms | 12.8 to 13.8 s | 10 to 14 ms |
| The command, with its start | 0.43 to 0.55 s | 0.44 to 0.56 s | 16.4 to 18.7 s | 0.43 to 0.49 s |

Wide-area links, and more than 4 shards on real processes, were not measured.

## Random runs

30% of the seeds have a consumer. The checker can judge only the last commit of a key, so the workload also writes 12 keys once each, from a clock that is over 2 s behind.
Seed 5 fails with `missed_change` if a poll raises no mark, and seed 6 if it ignores locks. Of the 139 such seeds up to 489, 138 pass, and seed 136 has the known issue
`fork-deletes-commits`. None of the first 136 had a reset, which only the scenarios reach.
