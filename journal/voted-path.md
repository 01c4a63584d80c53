# The voted path

## Problem

After the change to locking reads, `standard --guarded` was slower than in 0.1.0, `lending` had a p99 of
2.35 s, and `hot-record --guarded` overloaded 8 cores: 85% to 89% of its bookings were answered.

## What each change gains

Simulator, scale 0.015, seeds 1 to 3, booking p50 / p99 in ms. Each row adds to the one above.

| | `standard --guarded` | Its orphans that commit | `lending` | Its orphans that commit |
|---|---|---|---|---|
| 0.1.0 | 692–699 / 1,378–1,403 | 31–33% | | |
| da1d1ec | 745–767 / 1,384–1,432 | 32–34% | 1,024–1,056 / 2,116–2,274 | 15–21% |
| One round for overlapping updates, and backups for all | 718–732 / 1,002–1,076 | 38–40% | 920–957 / 1,262–1,586 | 41–42% |
| The ID in the nearest shard of the keys | 651–685 / 975–1,304 | 38–40% | | |

**One round.** A grant permits only a timestamp above the other locks. So an update whose quorum
permits its timestamp has seen every update below it, however near the bound, and the first vote can
carry the claims. [The model](model.md) had shown this already. We first searched for a limit on unseen
updates, which is not needed. Confirmations fell from 0.10 to under 0.005 for each booking.

**Backups** now count a confirmation that is the attempt's first proposal, and attempts with several
appends. The second needs appends to be ordered by the lowest timestamp at which they may still commit
(`OrderByHighestOffer`). An owner sends a waiting append's vote again when the wait ends. About 40% of
orphans is the limit: the others vanish before the decision shard has answered, and a client that
proposed earlier could not be refused without a quorum. For the same reason a transaction that reads
nothing takes two round trips to its decision shard, as in 0.1.0.

**A wrong answer on the way.** A confirmation raises its locks' lowest timestamp, so that readers pass them.
We first allowed that after a proposal too, once a quorum had promised ballot 1 with nothing accepted. Recovery
can still adopt a minority's accept, and 1 of 8,400 random runs exported half of such a commit. The models
missed it, because Ordering assumed that step and Decision has no readers.

**The median** had risen because IDs went to a random shard of the keys, and in 0.1.0 to a near one.

**Folds.** Readers sent each folded record to all owners, and a backup that also owned a key applied the
commit without its base version, which started a fold. Folds for each booking fell from 2.2 to 0.55, and on
`hot-record --guarded` from 2.8 to 0.85. The move of repairs to the owners was not timed by itself.

**Rejected on paper:** letting the backups raise a timestamp that is the only obstacle. The owners would not
know the new timestamp, so a later update or a fresh read could pass below it.

## Real nodes

ed72633 in turn with 0.1.0, seeds 1 to 3, 40 s, each run on 8 cores of a quiet machine, nodes with C1. Every
booking was answered, with no violation.

| p50 / p99, ms | ed72633 | 0.1.0 |
|---|---|---|
| `standard --guarded`, scale 0.015 | 697–707 / 1,025–1,036 | 688–719 / 1,392–1,424 |
| `skewed --guarded` | 696–709 / 1,006–1,049 | 684–692 / 1,330–1,346 |
| `hot-record --guarded`, scale 0.01: its bookings | 999–1,015 / 1,669–1,711 | 1,140–1,174 / 1,543–1,615 |
| Its orphans that commit | 36–38% | 3–4% |
| Its node CPU per booking, ms | 26–30 | 30–35 |

With C2, whose warm-up the 10 nodes share with the load, one run had a p99 of 6.0 s: the nodes were
overloaded for the first 35 s of load.

## The end of a sale

The first version made `sell-out --guarded` worse. p99 of its bookings in seconds, scale 0.007:

| | p99 |
|---|---|
| 0.1.0, one seed | 3.3 |
| da1d1ec | 4.3–5.7 |
| Proposed confirmations | 6.1–13.9 |
| A snapshot's barrier stays off the busy key, two seeds | 9.2–9.7 |
| Votes leave out the updates that can only commit later | 6.4–8.8 |
| Backups count an owner's latest vote, and the coordinator repeats its proposal at once | 3.1–5.3 |

The first two guesses were mostly wrong. Backups kept each owner's first vote, on which the guard had failed, so
the commit waited for a retransmission. The stock now sells out after 15.5 to 17.8 s, against 18.4 s in
that run of 0.1.0.
