# Fault tests on real processes

The simulator has no CPU limit, no SQLite and no sockets. `quorate fault-test` checks the promises
where those exist, with invariants written apart from the product and from the history checker.

## Choices

| Problem | Options | Choice |
|---|---|---|
| Partitions without root | Firewall rules and namespaces need privileges. The nodes' own injected loss would trust the code under test. | A UDP relay. Each endpoint has an alias socket, so source addresses stay consistent. It also delays, replays and damages datagrams, and tells when a client process is inside its commit. |
| A full disk | A tmpfs needs root, and SQLite keeps writing into the space of its log. | `prlimit --fsize=0`, which fails every write, with `--tmpfs` as an option. The limit also silences the node's log, so the evidence is that a new transaction is refused. |
| Passive settlement | An ID with no receipt may never have reached an owner, so a missing receipt alone proves nothing. | Coordinators that die after a quorum has granted the receipt's lock. Those IDs must get a receipt unprompted; the others must resolve as aborted. |
| The 30 s bound | Each outage restarts it, so frequent outages would make the check unable to fail. | Outages come first in each round. One ends when the processes answer, not when they have rejoined. |
| Overload | A load generator costs about as much as the nodes that it loads. | All nodes share one core, and stay there until service has returned. |

Two planted defects show that the test can fail. A read that passes an undecided lock gave 189
violations of the invariants and 450 in the checker, the first within seconds. A receipt timer of 33 s
gave 5 in each.

## What it found

No run gave a wrong answer. All three findings are about progress, and each broke the 30 s bound.

### Background calls had no limit

One member sent lock requests to one of 7 nodes for a few seconds, and three nodes were then restarted.
The cluster had not recovered over 2 minutes later, when the run was stopped; a second run collapsed
too. Nodes held about 9,000 locks each. One had started 16,384 recoveries and 18,055 unprompted
aborts, and had sent 236 MB while it processed 12 MB. Every call retransmits on a timer, so replies
came late, aborts were overtaken by recoveries, and each left a new lock. An overload ended the same
way with only 300 locks on a node.

Fix: `JobWindow` limits each kind of call, and takes waiting jobs in random order because co-owners
have the same backlog. A sender is refused past 1,024 open or recently overdue attempts. The two
parts were not measured separately, and the limits were not tuned. A limit on all of a node's
overdue locks was rejected: locks that wait for one dead shard would stop the node's other shards.

### Stale datagrams outlasted the overload

With that fix, one of three simultaneous runs, whose nodes were pinned to the same core, still had no
service 30 s after the overload, and two IDs settled late. The inbound queue was limited in bytes
only, so a starved node can hold many seconds of requests whose senders are gone. It now drops a
datagram after 1 s.

| Seed, nodes | Service after the overload: no limits | With `JobWindow` | Also the 1 s limit |
|---|---|---|---|
| 1, 7 | Under 30 s | 13.7 s | 3.2 s |
| 2, 9 | Over 30 s | 10.9 s, 18.6 s | |
| 3, 5 | | Over 30 s | 18.5 s |

These are single runs on a shared 32-core machine with a load average of 20 to 75. The first column
had one overloading client, and the others 16.

While the load was that far above capacity, almost nothing committed (0 of 48,513 in one
run), and most refusals came from the client's timeouts, not from the owners. Each owner dropped
other requests, so few reached a quorum. [Load shedding](overload.md) has the fix.

### A resolver that could not receive blocked the others

Seeds 6 and 7 each left orphans without a receipt for over 30 s, both during a partition in which a
minority could send but not receive. A resolver there was granted the receipt's lock, never saw the
votes, and postponed its own recovery with each retransmission. An abort attempt now gets twice its
recovery delay, once. `OneWayPartitionScenarioTest` fails without that.

### Full disks turned a refusal into an unknown result

Once backups were the default, a new transaction during `FULL_DISK_ALL` ended as unknown. Owners with
a full disk still answer reads, so the coordinator took the decision shard for reachable and
delegated, and abandoning then needed a write. An owner whose oldest sync has waited 500 ms now says
so when the receipt is read, and the coordinator delegates only after the receipt's grants. A
transaction that starts before any write has stalled that long can still end as unknown.

## A wrong lead

A client process exited with code 129 in the first run. That was SIGHUP, which the kernel sends to a
process group that has a stopped member when it is orphaned. Start a background run with `setsid`.

## The forged-datagram fuzz target

Its assertion of at most one key agreement was replaced after the fuzzer found a valid membership tag
by tracing comparisons. The reason was sound, but the replacement asked the production code whether
a tag is valid. With a tag that omits the sender's key, it passed all 42 inputs. The target now
computes the tag from the documented format, uses a new receiver for each input, and allows a
delivery only for the exact authentic bytes. It fails on that defect.

## Power loss

Sixteen virtual machines ran one node each, and a seventeenth ran `quorate bench --invite` at 100
bookings/s for 130 s. A cut kills the processes and drops the disk's unsynced writes. Three machines
were cut for 16 s, and later all sixteen, twice, for 5 s.

| Build | Result |
|---|---|
| The product | The network resumed by itself each time. 11,839 commits were checked, none was lost and no lock was left. 78 of 8,609 bookings were refused. |
| Control: SQLite with `synchronous=OFF`, one cut of all nodes | No node became an active owner again, and the benchmark never finished. So the cut does drop writes. |

The first check reported 13 late settlements, because `bench` does not know of cuts. With the two
total outages added to the history as `outage` lines, from cut to restart, it reported none.

## Independent check

A recorder and a checker, written from the user docs and kept outside this repository, share no code
with the test kit. They used the Java API, the gateway and the command line against 5 to 12 node
processes behind a TUN relay. Six of seven runs had 25 to 125 ms of one-way delay, 3% loss and 1%
duplication. Each transaction appends to a marker record, so the final state names the execution
that was applied, and every recorded answer is checked against that.

Four runs used d8d470d, one aa45eb8 and two e424a6c; those differ only outside the product. The 40
phases had kills, pauses, partitions, wiped and restored directories, kills during the start,
replacement of every node, growth, `leave`, sell-outs and overload. Clients were killed or frozen
throughout. **No promise was violated.** The first four runs were repeated with new seeds after the
last fix, at 265f20f: 30 phases, 100,170 IDs and no violation. The table omits them.

| Subject | Checked |
|---|---|
| Transactions | 125,325 IDs, of which 46,938 were applied and 7,779 were sent again |
| Reads | 44,128 snapshots, 13,568 watch events, 41 exports |
| Load shedding | 32,789 refusals as overloaded; none of those calls was applied |
| Guards | 19,993 commits on stocks; 8,949 `guard` refusals, 3,667 of them at an exactly known stock |
| Killed clients | All 809 untouched IDs with a lock on some disk settled within 22 s of the kill, or of 9 s after an outage or overload. The 85 IDs without an outcome were in no node's redo log |
| Handoff copies | 21 nodes were revived alone and exported. None of their 453,155 records lacked a commit from before the last handoff |

The checker detects 16 of 16 violations planted in a record. It also detects three defects planted in
the product: an escrow check that ignores other claims, a quiet period of 40 s, and a copy that skips
one key in 500. One run did **not** detect a digest cache that is never invalidated, so this check
says little about that cache.

One finding concerns progress. With 9 nodes on 2 cores of a busy machine, shedding did not protect the
admitted calls:

| Offered for 25 s | Commits/s before, and in the worst 10 s | Refusals: median, p99, maximum |
|---|---|---|
| Up to 2,000/s (two phases) | 34, 0.7 | 3.5 s, 10 s, 17 s |
| 400/s | about 33, 3 | 5.1 s, 13 s, 19 s |

The earlier rate returned within about 25 s. The cause is not established. The second run counted
11,715 recoveries and 11,055 unprompted aborts for 8,921 refusals, and both are exempt from shedding.
The relay and the flooding client were short of CPU too.

Two more rounds followed the [changes for orphans](orphans.md):

| Commit | Cores | IDs | Fault phases | Violations | Exports that failed |
|---|---|---|---|---|---|
| b0fe838, c84a9eb | 7 for all runs, shared with other work | 81,740 | 45 | 5 | 26 of 58 |
| 42a8d5d, with the seeds of four of those runs | 8 for each run | 78,155 | 30 | 0 | 2 of 31, both across a restart of all nodes |

Three of the five were service that returned 30 to 45 s after all nodes had been killed; the nodes
took 17 to 26 s to start. With cores of their own, no recovery took over 12.5 s. That fits a lack of
CPU, but the commit changed too. One was an ID with no outcome and no lock on any node, which the
guarantees exempt. The last was a failed export, which led to [a real defect](export.md#slow-links).
The seeds had not been recorded, and were inferred from the logs.

## Independent check of 0.2.0

A new driver and checker, written from the user docs and kept outside this repository, used only the
Java API and the command line against networks that started with 3 to 11 node processes on loopback.
Transactions mix reads in several steps, `put`, `delete`, `add`, `append` and declines on contended
keys. A quarter of the IDs are sent again, some concurrently or by another client. Each execution
appends its token to a marker record, so the final export names the executions that were applied.
Every result, read, watch event and export is checked against that, and one graph of version, append
and real-time order is searched for cycles.

The 18 kinds of fault were kills, stops and pauses; a restart of all nodes; wiped, copied, duplicated
and rolled-back directories; flipped bits; stores deleted under a running node; joins and `leave`.
Wipes, rollbacks and flips were also combined with a restart of all nodes. Clients were killed or
frozen throughout. Options were the defaults, except that 8 of the 14 runs had an eligibility delay of
2 s, and in 7 the nodes delayed their datagrams by up to 200 ms and dropped 2 to 10%.

| Commit | Runs | Fault phases | Killed clients | IDs (applied) | Snapshots | Watch events | Exports | Wrong answers |
|---|---|---|---|---|---|---|---|---|
| Six from 526f334 to 9e62d89 | 10 | 124 | 233 | 76,076 (60,716) | 26,513 | 4,621 | 141 | 0 |
| dcbfdc4 | 4 | 40 | 79 | 37,672 (30,351) | 13,764 | 2,353 | 47 | 0 |

At dcbfdc4, `fault-test --seed 1` also passed all 20 kinds, split over two runs with 6,698
transactions. The slowest settlement took 19 s.

The checker detects 14 of 14 violations planted in a record, and a product in which a read passes an
undecided lock. It first **missed** a recovery that ignores accepted values. With 10% loss and kills
right after an acknowledgement, it found 8 lost commits there. One run in each row has those settings.

All findings concern progress:

- **No service after `OVERLOAD`.** The fault test failed at 526f334 and 478bdba; in the second run, IDs
  were unsettled 110 s after the flood. The same command passes at d3dafd5 and dcbfdc4, with service
  after 1.4 s and 1.2 s. The nodes' compiler and the shedding both changed in between, so this does not
  show that the feedback loop is gone.
- **Contended keys stalled without any fault**, with 24 threads on 3 nodes. One cause was dense overlap
  of transactions that read. The other was two concurrent calls with one ID: the loser waited for the
  receipt while it held shared locks, the winner waited for the loser's append, and only a timer ended
  that. Removing one ingredient of the workload at a time did not isolate either, because each hid the
  other. The first guess, snapshot barriers, was wrong. The table has single runs; the first and third
  shared their cores with other work. Occasional stalls of 3 s remain, and their cause is unknown.

  | Build | Committed calls/s | p90 | Maximum |
  |---|---|---|---|
  | 0.1.0 | 76 | 158 ms | 0.7 s |
  | 478bdba | 23 | 2,209 ms | 10.9 s |
  | b4c4543, first cause fixed | 38 | 1,467 ms | 9.6 s |
  | dcbfdc4, both fixed | 75 | 63 ms | 3.5 s |

- **`leave` was refused once at dcbfdc4**, which failed that run. It came 22 s after all 11 nodes had
  restarted, within the eligibility delay, and called the node the last of its network. Nothing was
  changed.
- **One export failed at 9e62d89** while three nodes were paused and three others restarted. It used the
  Java call that does not start over, and was not diagnosed. The other 30 failed exports overlapped the
  network's creation or a restart of all nodes.

After later changes to the failure detector and the timestamp filter, two of the four runs and 9 kinds
of the fault test were repeated at 717b0f5. The figures above omit them. They had no wrong answer in
25,895 IDs and 22 fault phases, the fault test passed, and `leave` was refused in the same way.

This driver had no partitions, full disks or floods, which only the fault test covers. It did not use
the gateway, imports, `recover`, export options or stores of 0.1.0. Its check of the 30 s bound finds
only a late *commit*, since a client cannot see whether an ID without an outcome holds a lock.

## Independent check of 0.3.0

A model that wrote none of the product recorded histories of unchanged release builds, and checked them against the
[promises](promises.md). The scripts are not in this repository.

- **Network.** 12 node processes in 2 shards, 2 gateways behind TLS proxies and 4 client processes share 5 cores. Each has its own
  network namespace. Links have 16 to 48 ms of delay and 1% loss, and 0.5% of the packets are up to 20 s late.
- **Load.** For 300 s, 32 threads run functions with puts, deletes, adds, appends, declines, forbidden writes and same-ID retries. Others
  read snapshots, watch, list and follow the change feed. Each call draws a transport (UDP, `QuorateHttpClient`, `FallbackClient`), and
  except for the feed an invite (full, or one of five members, four of them with partial rights).
- **Faults.** Kills of a minority, half and all of the nodes; pauses; partitions; one-way cuts; a replaced node; a shard that becomes
  silent during commits; killed and paused clients and gateways; blocked UDP. Three nodes return with files that are 8 s old, restored in place
  or as a copy, or with none; once in a partition.
- **Checks.** One outcome for each ID; final versions, numbers and ledgers equal the commits; no cycle of version and real-time edges among
  commits, snapshots, watch events, pages and discarded executions; complete listings; a mirror from the feed equals the final state;
  no forbidden commit. An administrator's UDP ID whose read had returned needs an outcome 30 s after the load ends.

| Commit | Seed | Commits: UDP / HTTP / fallback | Reads | Listings | IDs checked for settlement | Broken promises |
|---|---|---|---|---|---|---|
| e081b48a | 1 | 4,031 / 0 / 0 | 11,850 | 600 | 9 | 0 |
| 868b7993 | 3 | 1,798 / 1,629 / 860 | 18,867 | 860 | 0 | 0 |
| ff39d4ca | 4 | 1,312 / 1,228 / 645 | 14,476 | 610 | 1 | 0 |

Seed 1 failed the check that each transport commits, because the script used plain HTTP off loopback, which the client refuses.
Seed 2 had the same error and was stopped. The checker reported each of 12 anomalies that were planted in the history of seed 3: four stale reads,
omitted records, an omitted change, a refused, a lost and a forbidden commit, a lost and a repeated append, and a commit without an outcome.

The 30 s bound is checked only at the end, so a late settlement during the run would pass. The feed is compared only with the final state.
These did not run: revivals, adoptions, exports and imports, `node --nodes`, the right `own`, revocations, the TypeScript client, wrong clocks,
disk faults and lost unsynced writes.

## Not covered

Wrong clocks, block-level rollbacks, retention, and more than a few shards are left to the
simulator.
