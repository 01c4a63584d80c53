# The cost of messages, first contacts and garbage collection

## Problem

Release 0.2.0 took 69.6 ms of node CPU for a booking on 1,000 nodes, and reached a quarter of etcd's
rate on `loopback`. The targets are a third of that time, and etcd's rate. This entry covers the heap,
the transport and the calls; [node-cpu.md](node-cpu.md) has the earlier work and the method.

All runs had 7 nodes under C2 and their clients on 5 cores of a heavily loaded machine. *Saturated* is
`loopback` with 50,000 or 100,000 records. *Sparse* is `standard` with 9,000 clients and 70 bookings/s
of 2 records, which gives a node about its datagram rate at full scale. Equal nodes differed by up to 5%.

## Result

`loopback --scale 0.02`, 20 s after 45 s, in turn. Both builds have the store and the protocol of 0.3.0.

| Seeds 1, 2 and 3 | Without the changes below | With them |
|---|---|---|
| Bookings/s | 466, 491, 486 | 679, 679, 648 |
| Node CPU, ms a booking | 6.96, 7.10, 7.12 | 4.97, 5.12, 5.33 |
| Client CPU, ms a booking | 2.09, 2.09, 2.10 | 1.54, 1.61, 1.61 |
| Datagrams that nodes send | 43.1, 43.2, 43.4 | 40.6, 41.0, 41.6 |
| Highest resident memory, MiB | 147, 145, 146 | 302, 269, 277 |

**Sparse nodes gained at most 2%**, until members return to nodes that they have met. **Both targets are missed** by
these changes alone. A model with flat buffers and no conflicts, loss or access checks takes 0.6 ms saturated.

## What each change gained

| Change | Gain by itself, one run each | Cost |
|---|---|---|
| A heap of 256 MiB while saturated | Collections fell from 24% of a node's CPU time to 7% | 220 to 330 MiB resident while it lasts, also in a bulk load |
| One directory lock check for messages that arrive together | From 4.9% of a saturated node to under 1% | |
| One request for the owners of the same keys | Sizing and encoding fell from 7.0% of the clients' CPU time to 2.4% | |
| `ContactCache` | The second contact of each of 40,000 members takes 15 us in place of 178, and 2% repeat the key agreement | 4 MB of heap |
| The last acknowledgement of a short transfer waits for the reply | One datagram for each such request that is answered within 10 ms; not timed | |
| One buffer for decrypted payloads | 2.6% of a node's allocation; not timed | |
| No JVM performance counters | About 1 ms a second | `jstat` and `jps` do not see nodes |

The heap follows both CPU time and allocation, so neither the compiler's warm-up nor a shard copy alone
should enlarge it. The serial collector has no setting for its size at run time. `HeapSizer` therefore raises the
minimum free ratio for one collection. A lasting ratio would multiply the live data of an overload by ten.

The cache cannot help a short run. A member meets about 33 of 1,000 nodes every 13 s, so by calculation it
takes 400 s to meet 63% of them. Without the cache, 59% of its contacts would be first ones for ever. No large network has run with it.

## What failed

The flags ran once each, as different nodes of one network, which understates a gain at saturation.

| Idea | Result |
|---|---|
| A saturated heap of 128 MiB; a young generation of 192 MiB | Collections take 9%; 3%, with a slower event loop and no gain in the sum |
| A young generation of at least 20 MiB, commit 9cc3665e, removed in 0871e851 | 2% of a sparse node for 9 MiB, which full key caches would take past 160 MiB |
| No survivor spaces; promotion after one collection | No gain |
| Medium inlining; full inlining | Within the noise for twice the compile time; still compiling after a minute |
| Fewer code sweeps, a segmented code cache, trusted final fields, allocation prefetching | Within the noise |
| C1 only, which `bench` selects for more nodes than cores | 20% more CPU time |
| The JDK's AES-GCM, in a hot loop with changing keys | Sealing and opening take 5 us against 12 for 1,131 bytes, and 5 against 4 for 150. Under C1, which short commands use, 72 against 21 |

Wrong guesses:

- That old and new nodes in one saturated network would show the gain. The new ones saved only 8%, and their
  event loops took longer. Presumably the slower nodes get larger batches, and outcomes before they have voted.
- That the transport had many bytes to give; see below.

## What is left

| Share of CPU time, % | Saturated node | Its clients | Sparse node |
|---|---|---|---|
| Store and log | 23 | | 22 |
| Locks, decisions, rows, access checks and hashes | 23 | | 17 |
| Protobuf | 17 | about 9 | 14 |
| Socket calls | 8 | 24 | 8 |
| Cipher | 8 | 19 | 3 |
| Other transport code | 8 | | 10 |
| Collections | 8 | 1 | 4 to 8 |
| Sleeping and waking, mostly for the injected delay | 1 | 1 | 6 |
| Key agreement, in about half of the contacts | | | 3 |

No function of the node exceeds 1.5% by itself. The lite runtime visits all 80 kinds of `Message` for each
size, encoding and build, which is about 3% of a node.

A phone transfers 67 kB for a booking (simulated `standard`, 100 nodes; target 45, **missed**):

| Part | Messages | kB |
|---|---|---|
| Votes received, with each value from 7 owners | 68 | 18 |
| Writes | 25 | 12 |
| Proposals, which repeat every value | 6 | 10 |
| Read locks | 37 | 8 |
| Datagram headers and tags | 181 | 8 |
| Credentials | 54 | 6 |

Only fewer copies of the values can reach the target. Omitting a credential's signature would save 3.6 kB, and cost
a round trip at each node without the full invite. That was not built.
