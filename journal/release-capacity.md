# Capacity at release 0.3.0

**The targets for node CPU, the `loopback` rate, disk writes and `import` are missed.** Those for idle traffic are met.

The builds are a09a4fcf and release 0.2.0 (a37714e0). Nodes and clients shared 4 cores of a machine whose other cores were
overloaded, so rates compare only with each other. Nodes ran under C1 unless noted, as they do whenever they outnumber the cores.

## Import

Each run starts `quorate cluster --nodes 7`, and times the whole `quorate import` of 100,000 random keys with values of 100 bytes.
The builds ran in turn. After each run an export equalled the input.

| Three runs | 0.2.0 | a09a4fcf |
|---|---|---|
| Records/s; target 20,000 | 4,050, 3,920, 3,950 | 4,780, 4,720, 4,510 |
| CPU of all nodes, us a record | 894, 868, 887 | 701, 709, 746 |
| CPU of the command, us a record | 182, 181, 188 | 178, 180, 189 |

Both builds saturated the cores. At 0.9 ms a record the target needs 18 cores by calculation, and each node's event loop
would saturate before that. Each record is locked, voted on and installed at 7 owners, like one of a booking.

## Disk writes, saturated

`quorate bench --profile loopback --scale 0.02 --warm-up 15s --duration 30s --init-argument=--eligibility-delay=5s`. The bytes are the growth of
`write_bytes` in `/proc` during the measurement, for all 7 nodes. Release 0.2.0 ran only once.

| Build | Seed | Bookings/s | Node CPU, ms a booking | kB a booking; target 64 | Of that: log; checkpoints | Violations |
|---|---|---|---|---|---|---|
| 0.2.0 | 1 | 165 | 16.4 | 243 | 100; 143 | 0 |
| a09a4fcf | 1 | 288 | 9.5 | 196 | 95; 101 | 0 |
| a09a4fcf | 2 | 340 | 8.6 | 184 | 95; 89 | 0 |
| a09a4fcf | 3 | 300 | 10.0 | 190 | 95; 95 | 0 |

With `--scale 0.1`, [earlier runs](store-cost.md) wrote about 266 kB: among more records, fewer changes share a page. The log alone exceeds the target.

## Idle traffic

UDP payload on a `SimulatedCluster` with the real transport and one record; one seed. A node's figure is the mean that 100 nodes
send in each of three hours, times 24. A client's is what it sends and receives in a day, with one watch on 7 nodes.

| MB a day | Target | 0.2.0 | a09a4fcf |
|---|---|---|---|
| A node, hours 1, 2 and 3 | 14.7 | 14.7, 13.8, 13.9 | 14.4, 13.7, 13.7 |
| A client with one watch | 1.7 | 1.63 | 1.63 |

## Where the CPU time goes

The guess was that a large cost lay outside the [message handlers](flat-data-path.md), in timers, background traffic or handoffs between
threads. It was wrong. One async-profiler run each, on 7 nodes:

| Share of node CPU by thread, % | `standard`, 12 nodes | `import` |
|---|---|---|
| Event loop | 69 | 74 |
| Log | 20 | 7 |
| Compilers | 6 | 9 |
| Checkpoints | 3 | 2 |
| Collections | 3 | 8 |

| Across the threads of `standard` | % | Why it stays |
|---|---|---|
| Both `fdatasync` calls | 10 | [One sync](store-cost.md#one-sync) loses the detection of damage |
| Protobuf | 10 | The faster codec is [own code](message-classes.md) |
| Parking threads | 5 | Four points are the event loop's, which also wakes for the injected delay |
| Directory lock checks | 5 | They stop [a holder that has lost its lock](bugs/directory-lock-across-containers.md) |
| Cipher | 3.5 | A [native library](node-cpu.md#what-failed-or-was-left-out) gained 1.5% |
| Hashes of keys, IDs and headers | 1.7 | The formats fix them |
| Discovery; heartbeats | 0.7; 0.6 | |
| Key agreements | 0.6 | Twelve nodes have few [first contacts](message-cost.md); a large network has many more |

## What failed

Under C2, `loopback` is still compiling after a warm-up of 20 s: the C2 thread took 13% of a node in the next 40 s.
Five variants ran once, as [different nodes of one network](node-cpu.md#method), at `--scale 0.007`.

| Variant | All threads, ms/s | Event loop, ms/s | C2 since the start, s | Resident, MiB |
|---|---|---|---|---|
| The launcher's options, two nodes | 496, 500 | 326, 327 | 10.6, 11.1 | 219, 224 |
| `MALLOC_MMAP_THRESHOLD_` of 1 MB, so that the compiler reuses its arenas | 497 | 337 | 9.5 | 242 |
| Five loop passes; no unrolling, partial peeling, unswitching, vectorization or register scheduling | 483 | 327 | 10.4 | 219 |
| Also no loop predication, block splitting, range check elimination, escape analysis or on-stack replacement | 489 | 331 | 9.2 | 218 |
| No uncommon traps; rare code sweeps | 503 | 345 | 9.1 | 238 |
| Less inlining; rare code sweeps | 486 | 341 | 8.4 | 235 |

None was kept. They save at most 2.5 s of C2's time, once, and none makes the event loop faster.

## What remains

| Miss | Distance to the roofline | What would close it |
|---|---|---|
| A third of 0.2.0's CPU in `standard` | 58 ms against 0.2.0's 66, on 50 nodes. A model with flat buffers takes 6 ms, or 15 with the first contacts of 1,000 nodes | Fewer datagrams or batches. Free handlers would [leave two thirds](flat-data-path.md#where-the-time-goes) |
| etcd's rate on `loopback` | A booking takes about 8 times the model's [0.6 ms](message-cost.md#result) | Less work at each of 7 owners, which is another protocol |
| 64 kB of disk writes | Over twice the [floor of 86 kB](store-cost.md#roofline), which is itself above the target | Logging each value once, and erasure later than 10 s |
| 20,000 imported records/s | 100 us a record at each node, of which about 6 install the record | A bulk path without a lock and a vote for each record; not designed |
