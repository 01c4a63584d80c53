# Watches without threads

## Problem

Each watch took a thread, and each caller's client another. The target is 10,000 watching members on one
gateway, with no thread for each, in 512 MiB. **The first part is met, and the second is missed.**

## Design

Callers' clients share up to 8 event loops. A stream asks for its next event only after the previous write
has ended, so a slow reader costs one waiting snapshot. Values above 2 KiB are read by 64 shared threads within
a budget, and are encoded in slices. A watch reserves its estimated heap, and gets 429 past half of the heap.

## Measurements

`WatchingMembers` gives each member an invite and a watch of 2 keys, and then changes a record of every member.
The gateway, 7 node processes and the benchmark shared 3 cores of a busy machine. Its limit of 20,000 file descriptors
permitted 9,900 members. Each row is one run.

| Members | Gateway's JVM | Threads | Descriptors | Peak resident | Open all | 200 B to all, twice | 4,000 B to all |
|---|---|---|---|---|---|---|---|
| 2,700 | `-XX:MaxRAM=512m` | 117 to 181 | 5,423 | 342 MiB | 13 s | 4.1, 3.5 s | 7.0 s |
| 9,900 | `-XX:MaxRAM=2g` | 127 to 191 | 19,823 | 727 MiB | 37 s | 15, 13 s | 24 s |
| 9,900, keeping read replies | `-Xmx560m -Xmn32m`, no reservation | 128 to 192 | 19,823 | 717 MiB | 40 s | 24, 14 s | 29 s |

With 512 MiB and watches of 64 values of 1,000 bytes, the gateway admitted 629, refused the next, and delivered a
change to all at 377 MiB resident.

## Where the memory goes

A heap dump just after 1,000 members had connected showed 47.5 kB for each:

| Part | kB |
|---|---|
| HTTP connection and stream | 8.8 |
| Connections to nodes, which expire after 16 s | 9.2 |
| Socket, keys, ciphers and datagram buffers | 13.2 |
| Replies of the latest read, now freed | 3.5 |
| The rest of the session and the watch | 12.8 |

The guess was that a few buffers would dominate, and none does. The JVM took about 160 MiB beside its heap, so the target needs
36 kB for each member with no slack at all, and 13 kB within the present budgets.

| Option, on paper | Verdict |
|---|---|
| Share ciphers and buffers, and shrink small maps | About 5 kB, which is not enough |
| Watch with the gateway's own invite | About 16 kB and 1 descriptor, but the gateway needs every right, and must enforce revocations in place of the owners |
| Use that watch only as a trigger, and read each event with a new client of the member | The owners still enforce rights, but each event costs a key agreement with every owner |

## A smaller client

Not in the product. 78f422af has it, and the next commit removes it, because `WatchScenarioTest` had not finished with it.

A second dump, of 600 members on 7 nodes, attributed each object to the nearest field of a client, a watch or a connection.
A member took 44.0 kB before these changes, and 32.9 kB after them. Of both, about 3 kB are first connections that expire.

| Change | kB saved |
|---|---|
| Ciphers and datagram buffers belong to the event loop | 5.2 |
| An idle watch frees its read. The next one may need a validation round | 2.6 |
| Shared counters, routes and principals, and small initial capacities (measured together) | 3.3 |

One commit could also start a read in every watch at once, so `ReadWindow` admits 1,024. Its own gain was not measured.
The ciphers were first thread-local. Two seeded tests on one thread then sealed with the same key and nonce, which the library refuses.

**Rejected: a heap of 3/4 of the memory, of which watches get 3/4.** That admits 10,000 members in 512 MiB. In one run on 4 busy cores,
9,900 members peaked at 533 MiB resident with events of 200 bytes, and at 549 MiB with 4,000. About 300 of the heap's 377 MiB stayed in use, so full
collections of 1 to 3 s followed each other, and the three events took 41, 16 and 72 s. The budgets are therefore unchanged.

**Replay windows are in no budget.** A client keeps one of about 110 bytes for each session of a node that has sent it a long header, up to 16,384.
By the code, an event after 16 s of silence adds one for each owner, so a long watch can grow by 0.8 kB an event, up to 1.8 MB. That was not
measured. A lower limit for a gateway's callers would bound it, and let older replays through as duplicates.

What remains is spread over Jetty (6 kB), the transport (9 kB) and the session with its watch (9 kB). The target probably needs one of the two designs above that keep no client for each member.
