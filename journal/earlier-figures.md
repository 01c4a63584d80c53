# Figures of earlier commits

These are the manual's figures from before fff348e9. Each names its commit, and its target of that time. [Performance](../docs/performance.md) has the current ones.

A *booking* reads 2 to 8 records and changes them all. The [`standard` profile](../docs/benchmarking.md#profiles)
has one-way delays of 50 to 300 ms, 2% loss and node churn, and a third of its coordinators vanish
in mid-commit. Figures from real nodes use the default options, 7 owners, synced disks and
encryption, and their histories had no violation unless one is named. Each is one run, unless a range is named.
Clients have members' credentials. **Bold** figures miss their target.

Release 0.3.0 has the code of f52a58f2, which differs from a09a4fcf only in the timing of lock breaks.
Unless a section names a commit, Quorate's figures are from development builds
between da1d1ec and c0821a6, which predate the present commit path. A figure that is
*recorded in* a commit is from that build or an earlier one.
Only the figures of 0a52c831 include [conditional writes](conditional-writes.md#cost) and the other fixes since 0.3.0.

Machines are virtual, with Linux and OpenJDK 17. Their processors differ in speed by up to a factor
of 2, and their network uses some of their CPU. Delay and loss are injected in each process.
[benchmarks/results](../benchmarks/results) has the reports of the runs on several machines, from
which `benchmarks/plot.py` draws the plots.

## On one machine

`quorate bench --profile NAME --scale 0.05 --warm-up 20s --duration 30s`: 50 nodes and 150 bookings/s on 32 cores, three runs of each commit
in turn. Every booking whose client stayed committed. Release 0.3.0 is e081b48a. Nodes and clients share the cores, so more CPU per booking may itself lengthen the tail.

| Profile | Commit | p50, s | p99, s | p99.9, s | Locks of a vanished client are gone, p99, s | Node CPU per booking, ms | Client traffic, kB |
|---|---|---|---|---|---|---|---|
| `standard` | Target | 0.92 | 1.5 | 2.0 | 1.5 | 23 | 45 |
| | 0a52c831 | **1.16 to 1.22** | **2.50 to 2.94** | **3.9 to 4.2** | **2.7 to 3.1** | **80 to 83** | **57 to 58** |
| | e081b48a | 0.93 to 0.96 | 1.65 to 1.81 | 2.7 to 4.2 | 2.2 to 2.6 | 60 to 65 | 58 to 59 |
| `lending-rights` | Target | 1.1 | 1.8 | | | | |
| | 0a52c831 | **1.36 to 1.39** | **2.44 to 2.59** | 3.3 to 3.6 | 2.7 to 2.8 | 82 to 85 | 11 |
| | e081b48a | 1.15 to 1.19 | 2.01 to 2.11 | 2.7 to 3.4 | 2.3 to 2.4 | 72 to 73 | 11 |

A snapshot of several records takes two round trips. At 5c9cbfa, with `--scale 0.03` and `snapshots_per_booking = 0.25`,
its p50 was 0.92 to 0.93 s and its p99 2.20 to 2.33 s.

## The main job

f5a814c6 ran once on 1,000 nodes on 100 machines of 8 cores, with 5,000,000 records, 40,000 clients and 3,000 bookings/s:
`quorate bench --profile standard --duration 60s --warm-up 40s`, as [100 shares](../docs/benchmarking.md#several-machines).
The machines' hosts withheld 19% of their CPU time, and up to 61% on one, which [causes most of the tail](time-breakdown.md).

| | p50 / p99 / p99.9, s | Committed | Locks gone, p99, s | Node CPU per booking, ms | Client traffic, kB | Highest node memory, MiB |
|---|---|---|---|---|---|---|
| Target | 0.92 / 1.5 / 2.0 | 99.9% | 1.5 | 23 | 45 | 160 |
| Measured | **1.37 / 8.95 / 16.9** | 99.96% | **7.0** | **81** | **67** | 146 |

At 6,000 bookings/s (`burst`), the same machines admitted about 3,700 a second and refused the rest.

![Booking latency distribution of releases 0.1.0 and 0.2.0](images/latency-distribution.png)

## Against other stores

Each system ran 7 servers on 8 cores through the same IP-level delay and loss, at 90 bookings/s over
150,000 records for 60 s, with seeds 1 to 3; see the [method](../benchmarks/peers/README.md).
The systems ran at the same time on one machine with one disk, Quorate at a09a4fcf.

| System | Booking p50, s | Booking p99, s | Server CPU per booking, ms | With no delay, bookings/s |
|---|---|---|---|---|
| Quorate, a third of its coordinators vanishing under delay | 0.81 | 1.39 to 1.45 | **17 to 20** | **994 to 1,257** |
| PostgreSQL | 1.16 to 1.20 | 3.26 to 3.86 | 2.2 to 3.3 | 3,640 to 5,811 |
| etcd | 1.07 to 1.22 | 3.58 to 4.30 | 6.7 to 9.0 | 1,495 to 1,723 |

Seed by seed, the best peer's p99 is 2.47, 2.27 and 2.58 times Quorate's (target 2). The targets for CPU and
rate are 0.7 and 1 times etcd's. The shared disk probably slowed etcd, which reached 2,761 bookings/s in an earlier run.

## Scale-out

One node and its share of the clients on each machine of 4 cores, with no delay, in a closed loop:
`benchmarks/scale-out` with `--warm-up 45s --duration 30s`. Both versions ran on the same
112 machines, and on different ones at the other sizes; three runs each on 7.
The target is twice the rate of 0.1.0 on 7 and 28 machines, and on 112 three times the rate of 28.

| Machines | 7 | 28 | 112 |
|---|---|---|---|
| Bookings/s, with none refused | **845 to 1,036** | **2,221** | **6,459** |
| p99, s | 0.35 to 0.60 | 1.37 | 1.23 |
| Node CPU per booking, ms | 6.6 to 7.5 | 10.3 | 13.4 |
| 0.1.0: bookings/s | 528 to 759, with locks left | 1,358, with locks left | 4,310 |
| 0.1.0: p99, s | 0.32 to 0.47 | 4.05 | 0.99 |
| 0.1.0: node CPU per booking, ms | 8.9 to 12.8 | 17.7 | 22.6 |

![Bookings per second against machines](images/scale-out.png)

One run on 7 machines left 3,813 locks on its slowest node. The [fix](real-machines.md#a-node-that-stays-slower)
has run on one machine and in the simulator only. Machines of 2 cores were not measured.

## Faults

**`regional` broke promise 4.** [Two causes](bugs/regional-late-settlement.md) are fixed since, and it has not run on real nodes again. a09a4fcf ran it once with `--scale 0.4 --duration 240s --warm-up 20s` on 40 machines of
8 cores, with 4,400,000 outcomes on each of 400 nodes. Of 311,359 transactions, 1 settled late. No lock
remained.

| Measure | Target | Partition of 110 nodes | 108 nodes killed |
|---|---|---|---|
| Shards without a quorum | | 13 | 20 |
| Committed during the fault, where every record had a quorum | 99% | **93.3%** | **83.3%** |
| Committed 10 to 40 s after it | 99.9% | **94.0%** | **95.4%** |
| Repair, s | | 22 | 82 |

The highest sample of node memory was **302 MiB** (target 160). The plot shows a run of release 0.2.0.

![Commits through the partition at second 20 and the kill at second 130](images/regional.png)

`aged-mass-kill` on 100 nodes, recorded in c0821a6, committed every booking. Its worst p99 over 5 s was
**3.0 s** (target 2.5), repair took **40 s** (target 30), and **old outcomes were incomplete** when the run of 360 s ended.

`one-node` has 1,500,000 records on 7 nodes at 100 bookings/s, here on 8 cores, and is recorded in bbcf9f9.
While one node restarted, slept and was replaced, no booking failed and p99 was at most 0.11 s (target
0.5). The restart was repaired in 7 s (target 30). An outcome takes 38.7 bytes on each owner (target 40).

## Other profiles

`quorate bench --profile NAME --scale F` for 60 s, with seeds 1 to 3, each on its own machine of 8 cores.
The two versions ran on different machines. Nodes outnumber the cores, so they run without the optimizing
compiler, except in `loopback`, which has `--warm-up 45s`.

| Run | Scale | Target | Measured | 0.1.0 |
|---|---|---|---|---|
| `standard`, p50; p99, s | 0.015 | 0.92; 1.5 | 0.88 to 0.89; 1.40 to 1.48 | 0.97 to 1.00; 2.27 to 2.38 |
| `lending`, p50; p99, s | 0.015 | 0.92; 1.5 | 0.84 to 0.85; 1.28 to 1.37 | 1.05; 2.54 † |
| `lending-rights`, p50; p99, s | 0.015 | | 1.28 to 1.32; 2.06 to 2.82 | |
| `app`, normal links, p50; p99, s | 0.015 | 10% below 0.1.0 | 1.14 to 1.16; **2.46 to 2.67** | 1.35; 2.73 † |
| `burst`, 45 s, p99, s | 0.01 | 1.8 | 1.66 to 1.72 | 3.0 to 3.1 over 95 s, two seeds |
| `harsh`, p99, s | 0.015 | 2.6 | 2.56 to **2.76** | 3.5 to 5.5 |
| `harsh`, snapshot p50; p99, s | 0.015 | No slower | **0.47 to 0.48**; 2.0 | 0.44 to 0.46; 1.6 to 2.5 |
| `standard --guarded`, p50; p99, s | 0.015 | 0.65; 1.2 | **0.69 to 0.70**; 1.01 to 1.04 | 0.69 to 0.73; 1.39 to 1.42 |
| The same, snapshot p50; p99, s | 0.015 | 0.45; 1.0 | 0.44 to 0.45; **1.85 to 1.90** | |
| `skewed --guarded`, answered; p99, s | 0.015 | 99.9%; 2 | 100%; 1.02 to 1.03 | 100%; 1.32 to 1.36 |
| `hot-record`, its commits/s | 0.01 | 2 | 2.1 to 2.3; [about 1 since](bugs/revival-lowers-version-in-healthy-shard.md) | 0.6 to 0.7 |
| The same, other bookings' p99, s | 0.01 | 10% above `standard` | **1.68 to 1.73** | 2.2 to 2.7 |
| `mass-kill`, not aged, p99; repair, s | 0.015 | 2.5; 30 | 1.7 to 2.3; 21 to 27 | 2.9 to 3.8; 20 to 30 |
| `loopback`, bookings/s; committed | 0.1 | etcd's rate, not measured | 696 and 845; 100%. Seed 3 was stopped before its audit. | 500 to 780; 100% |

† One run on 20 nodes, with these profiles added to the commit protocol of 0.1.0.

A snapshot repeats when its records change, to keep [real-time order](../docs/protocol/reads.md#real-time-order).
Read a busy record by itself.

### Guarded updates of one record

`hot-record --guarded` at commit c2f1b549, for 60 s, one run each. The figures are for the bookings and snapshots that include
the busy record. No run had a violation, a late settlement or a lock left.

| Run | Bookings/s on it | Answered | Booking p50 / p99, s | Snapshot p50 / p99, s |
|---|---|---|---|---|
| Target | 100 | 99% | p99 of 2 | p50 of 1 |
| Simulated with no CPU limit, scale 0.01 | 100 | 100% | 2.3 / **6.0** | **5.0** / 16.3 |
| 10 nodes and their clients on 3 cores, scale 0.01 | 100 | **12%** | **Most are refused** | **Most fail** |
| 7 nodes and their clients on 3 cores, scale 0.007 | 30 | 100% | 1.2 / **5.1** | **4.0** / 12.0 |

The second run exceeds its machine's capacity, so the nodes refuse calls as `unavailable`. The third takes 32 ms of node CPU for
each booking. Commit acc9f95 refused a third of the calls on 8 shared cores, and 100 bookings/s have not passed on real
nodes since. The snapshots' barriers defer the record's writers for up to 4 s.

## Simulated

One seed each, on simulated nodes. The last three rows are recorded in bbcf9f9, and the rest of this section in
c0821a6. The linked entries have the commands.

| Measure | Target | Measured |
|---|---|---|
| [Goodput](admission.md) at 5; 20 times a capacity of 73 commits/s | 80%; 50% | 85/s; 54/s, overstated by up to a third because calls wait |
| [`day`](owners.md) at scale 0.1: lost quorums; the estimate for a year of 40,000 nodes | 0; below 1 | 0; **1.5**, and **3 to 6** from accelerated runs |
| Default clients on 2,200 nodes, p50 / p99, s | Within 10% of `standard`, on 10,000 nodes | **1.42 / 3.00** |
| The busiest node's key space against the mean, 1,000; 10,000 nodes | 1.5 | 1.40; 1.39 |
| [`unprepared`](default-clients.md), 1,000 nodes, p50 / p99, s | | 0.97 / 1.76 |
| Idle traffic a day: a node; a client with one watch, MB | 15; 2 | 14.7; 1.7 |

A new network of 40,000 nodes has 16,104 shards; its latency and a year of churn are not measured. Shards
never merge, so their number follows the network's peak size. A first download of the shard map took 10 s at 5,000
nodes, and 14 to 17 s in a [model of 40,000](scale.md). An export there is untested.

## Interfaces

Whole-process times for 100,000 records of 100 bytes, with 7 nodes on loopback and 8 cores, twice
each and in turn with 0.1.0, at dcbfdc4:

| Command | Target | Records/s | 0.1.0 |
|---|---|---|---|
| `import` | 20,000 | **6,600** | 7,500 to 7,600 |
| `export` | | 40,000 to 41,000 | 31,000 to 32,000 |

An import writes each record through a transaction at 7 owners. [HTTP API](../docs/http-api.md) has the
latency of the Java client and of the gateway.

## The store

The store alone, with 180-byte values. For each key, a booking does two reads, two puts and a delete,
and it waits for one batch. Ranges cover three runs on 5 cores of a busy, shared AMD EPYC virtual machine with
ext4 and OpenJDK 17, with a heap of 1 GB and the C1 compiler only. CPU is the whole process, with kernel
time and the load generator. The first row was recorded in commit d19ee3b9. The second row and the figures for seven owners are from
c9c18672, which synced once for each batch, so they understate the cost.

| Rows | Keys per booking | Bookings/s | CPU per booking | Disk writes per booking | Sync p50 / p99 |
|---|---|---|---|---|---|
| 35,000 | 1 | 150 | 684 to 798 us | 11.7 to 12.0 KB | 1.3 to 2.1 / 10 to 15 ms |
| 35,000 | 6 | 3,000 | 126 to 141 us | 6.7 to 7.2 KB | 0.8 to 4.5 / 13 to 42 ms |

Seven owners together write 252 to 270 kB for a booking in `quorate bench --profile loopback --scale 0.1`, and
about 330 kB in `standard` at a scale of 0.007. More than half of it is checkpoints, which write each changed page twice.

A kept outcome takes 39 bytes, and 8 more if it is a commit with a write. In commit 29442f2, verifying 2,000,000 rows at a start took 2 to 3 s, and the node then
reads them once more for its digests. Migrating 1,500,000 records of 256 bytes took 28 s.

```sh
mvn -q -pl quorate-node -am package -DskipTests dependency:build-classpath -Dmdep.outputFile=target/classpath
java -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -Xmx1g \
  -cp "quorate-node/target/classes:quorate-node/target/test-classes:$(cat quorate-node/target/classpath)" \
  org.quorate.node.storage.StorageBenchmark 35000 6 3000
```

## The transport

The tables were recorded in commit 1707515, before release 0.1.0.

Throughput on simulated links with 2% loss and 0 to 50 ms of jitter each way (median of 5 seeds):

| 32 MiB pulled in 256 KiB replies, MB/s | 4 in parallel | 8 | 16 |
|---|---|---|---|
| 100 ms round trip | 2.9 | 5.2 | 8.0 |
| 300 ms | 1.3 | 2.3 | 3.7 |
| 600 ms | 0.6 | 1.2 | 1.9 |

One 256 KiB message to 7 peers over a 1 Mbit/s uplink takes 19 s, where the link allows 15.7 s.

CPU time of an echo server on loopback, kernel included, for one message received and sent back.
These are ranges of 3 runs on OpenJDK 17 and a 32-core AMD EPYC virtual machine that other work kept
overloaded, so they vary widely.

| µs | C1 only | Tiered |
|---|---|---|
| 150 bytes, 800 to 900 a second | 57 to 91 | 40 to 57 |
| 150 bytes, one at a time | 25 to 59 | 17 to 48 |
| 1,000 bytes, saturated | 38 to 44 | 23 |
| 256 KiB | 9,800 | 6,100 to 6,200 |

In release 0.3.0, a node without the full invite takes 180 to 210 µs to receive a member's first datagram, without the socket,
and 15 µs when one of 40,000 members returns. Its transport then holds 12 MB of heap.

```sh
mvn -q -pl quorate-transport -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
target=quorate-transport/target
classpath=$target/classes:$target/test-classes:$(cat $target/classpath)
java -cp "$classpath" org.quorate.transport.BulkBenchmark
java -XX:+UseSerialGC -Xmx96m -XX:TieredStopAtLevel=1 -cp "$classpath" org.quorate.transport.CpuBenchmark
```

## The change feed

These figures are from 9 node processes and their client on loopback, which share 3 cores. The store has 1,000,000 records of 100 bytes in 4 shards.
Each range covers 3 runs, and bytes are the client's UDP payload in both directions.

```sh
java -cp "$(dev/incremental_build.py)" org.quorate.cli.ChangeFeedBenchmark network/invite 1000000
```

| Call | Time | Bytes |
|---|---|---|
| A poll with one change | 5 to 15 ms | 4,795 |
| The first poll | 9.4 to 10.5 s | 160 to 165 MB |
| A full export | 8.8 to 12.3 s | 148 to 149 MB |

| Bookings beside | Median | 99th percentile |
|---|---|---|
| No poll | 14 to 22 ms | 37 to 56 ms |
| A poll each second | 14 to 15 ms | 54 to 62 ms |
| The first poll | 35 to 37 ms | 78 to 136 ms |

[The journal](change-feed.md) has the times of the other interfaces.

## The history checker

The checker holds the whole history in memory, about 1.5 kB for each booking, and reads the files in
parallel. A generated history of an hour of `standard` (10.8 million bookings, 13 GB in 72 files)
took 5.6 minutes and 16 GB of heap (recorded in commit 4a90f4b), with 6 threads on a 32-core AMD EPYC virtual machine that other
work kept at a load average near 50, and these flags:

```sh
export QUORATE_JAVA_OPTIONS="-Xms26g -Xmx26g -Xmn5g -XX:+UseTransparentHugePages -XX:MaxTenuringThreshold=1"
```

## A slow uplink

In the simulator, a new owner with an uplink of about 125 kbit/s had not copied 5 MB after ten minutes (recorded in commit 4447de9).
