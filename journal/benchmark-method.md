# Benchmark method

## Problem

The headline figure is a p99 under injected delay, loss and failures, so the harness decides the
result as much as the protocol does. It must not flatter the system, must not disturb what it
observes, and must give comparable results on one machine, on many and in the simulator.

## Decisions

| Question | Choice | Alternatives, and why not |
|---|---|---|
| Where is delay injected? | At each sender, from a stateless model: the pair delay is a hash of the seed and both public keys. | A forwarding process doubles the system calls of a machine that is already limited by them. `netem` needs root and has no delay per pair of ports. A table of pair delays would have to be shared between processes. |
| What is a loss burst? | One peer loses all its traffic for 200 ms. | Bursts per pair are independent across the 7 owners, so a quorum would hide them as well as it hides independent loss. |
| How does a coordinator vanish? | Its timers and messages stop at a step that the coordinator reports. | Killing a process for each of 1,000 vanishing coordinators a second is out of reach. |
| How is settling observed? | A passive read of the receipt, at 8 fixed times. | `resolveOutcome` causes the settling that it would measure. A poll every second would add about 300 messages for each aborted booking, as many as the booking itself. The price is an upper bound with 2 s steps. |
| Are the locks gone? | A snapshot of the records, for 1 in 5 vanished coordinators. | Node-side timestamps would be exact, but need the product to know which coordinators vanished. The read adds its own round trip to the figure. |
| All clients are busy | A cold identity is added and counted. | Waiting for a client closes the loop and hides overload. Copying another client's routes would give it knowledge that no traffic paid for. |
| A kill would destroy a majority | Postponed and counted. | The shard would be lost for good, which the promises exclude, and the audit could not finish. With 10% of nodes killed at once, a shard loses 4 of 7 owners with probability 0.27%: about 1.4 of 512 shards. The count keeps that visible. |
| Address of a replacement node | The killed node's port, with a new key. | New ports would leave every invite dead once all original nodes are replaced. Messages for the old key stay unanswered either way. Returning nodes do get a new port. |
| Balances with guarded updates | Exponential, with a mean of 20 times a booking's mean debit. | Equal balances meet the bound never at first and ever more often later. Random transfers above a lower bound converge to the exponential distribution, so starting there keeps the rate at 5%. Busy records start far from the bound (`initial_balance`), because one random draw would decide their whole result. |
| Coordination of machines | Barrier records in the store under test. | A fixed schedule needs generous guesses for formation and load on every run. A control channel is another distributed system. |
| Percentiles | Exact counts for each millisecond. | Timeouts bound them to 20,000 entries, they merge exactly, and an infinite latency is one more key. |

## Wrong guesses

- **Every vanished transaction gets a receipt.** The first `harsh` run (simulator, scale 0.003,
  100 s) reported 3 late settlements among about 460 vanished coordinators that never returned. The
  trace of one showed that a loss burst had taken all 7 lock requests, so no node had heard of the
  ID. Such a transaction cannot commit, but nobody writes its receipt until asked. The observer now
  demands a receipt if the silent client's socket saw a grant, and otherwise demands that the ID
  resolves as aborted; `never_locked_count` reports those. A grant to an earlier call of the ID
  counts too. An ID whose grants were all lost is wrongly exempt; the simulator's random runs, which
  see every message sent, cover that case for a quorum of grants.
- **The step "sent its lock requests" means that they left.** A client with no routes reports the
  step first and sends later, so 87 of 479 vanished coordinators in a guarded `hot-record` run left
  no lock at all. The fault now waits for the first lock request.
- **Balance tiers can follow the record index.** The most popular records then had the lowest
  balances, and 7.1% of guarded bookings met the bound in place of 5%. Tiers now follow a
  golden-ratio stride.

## Faults of whole machines

A tenth of the machines holds the majority of few shards or none, so most transactions keep their
30 s limit during a partition or a power loss.

| Option | Verdict |
|---|---|
| One global outage for each fault | Excuses every transaction for the sake of a shard or two. |
| Excuse a shard whenever its owners report no quorum | Lets the system under test excuse its own stalls. |
| The operator names machines and times; the shards follow from the recorded configurations | Chosen. An owner that churn killed just before is not counted, which errs towards a violation. |

Machines without clients could run `quorate cluster`, but would then have no churn, no lock count
and no resource samples, and delay during the bulk load. They are shares that can resume instead.

The observer had two faults that only an outage shows. After a recent stall, a read gives up in
1.5 s, which the observer took for a quorum without a receipt. It also stopped after 35 s, before
the postponed deadline.

Each share used to audit the records that it had picked. In an hour, each of 72 shares picks about
375,000 distinct records, mostly the same popular ones, which makes an estimated 27 million reads.
Reading all 5 million once is less.

Two rehearsals used 12 nodes in 4 network namespaces at 15 bookings/s. Half of the nodes were cut
off for 60 s, and later half were killed and restarted. Three of the four faults took a shard's
quorum. Neither run had a violation or an unsettled transaction; 223 and 608 deadlines were postponed.

## Known biases

- A datagram to a bootstrap address has another pair delay than later traffic to that node, because
  the receiver's key is not known yet.
- A returning client asks for the network time when its app starts, not during its next booking.
  Its bytes count; its latency does not. Cold clients pay for both.
- Each client draws its 8 bootstrap addresses from the running nodes, as if invites were fresh and
  varied. One invite for all would put every cold start on the same 8 nodes.
- The observers' reads are load on the nodes and count in their CPU time.

## Tuned peers

The first comparison used etcd's default reads, which cost it a quorum round that a booking does not
need: its commit checks the versions anyway. Each peer now reads at the nearest replica. Values are
random bytes, because zeros had let PostgreSQL's log records shrink. Eight cores of a busy machine,
90 bookings/s for 60 s; p50 / p99 in ms, each p99 resting on 35 to 55 bookings:

| | Seed 1 | Seed 2 | Seed 3 | Server CPU per booking, ms |
|---|---|---|---|---|
| PostgreSQL 18.6 | 1,165 / 3,095 | 1,144 / 3,122 | 1,065 / 2,809 | 4.2 to 4.7 |
| etcd 3.4.16 | 1,133 / 3,855 | 1,185 / 4,113 | 1,063 / 3,458 | 8.3 to 9.9 |
| Quorate 0.1.0 | 962 / 2,290 | 967 / 2,216 | 972 / 2,047 | 24 to 28 |
| Quorate with locking reads (6fc52a6) | 889 / 1,801 | 861 / 1,712 | 859 / 1,746 | 25 to 26 |

PostgreSQL takes 1.24 to 1.33 times as long at the median, and 1.61 to 1.82 times at p99, where the
goal was 2. The last row ran over an hour after the others, not in turn with them.
