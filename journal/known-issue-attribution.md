# When a random run counts as a known issue

The first rule accepted any violation in the history once a restored node had resumed a role in a partition. It hid
[fork-locks-commit-on-chosen-chain](bugs/fork-locks-commit-on-chosen-chain.md). It also left a third of the runs with a fork unexplained:
the settlement checks demanded the receipt of an ID that only the fork had locked, and ended the run before its audit.

**The trigger.** A restored node resumes a role outside the fault model. After a block-level rollback, the rolled-back and silent owners must be
no minority of a configuration in its image. A restore of files is no trigger.

**The rule.** `RollbackObserver` logs every reply of an owner. After that trigger, a reply is a *fork's* if the network's chain does not descend from
its configuration, or if a later configuration of that chain had replied before. A reply is *erased* if its sender was rolled back past it, and the
final routes continue from a resumption of that configuration.

- `NetworkChain` has the configurations from before the trigger, and their successors without a resumption. Serving routes count only if they continue it.
  If one that has left it serves at the end, the run fails as `fork_replaced_network`. The nodes' choice still decides between two chains that both resume after the trigger.
- `AnswerFilter` removes a read, or makes a result unknown, only if that operation got a quorum of a fork's replies while it ran. A read reply counts only for a snapshot, a watch event or an execution
  that has a key in its shard, and for a commit or a resolution whose receipt is there. A page needs a shard of its partition. One owner's outcome
  is believed, so one counts. Every request stays in the history, with the versions that it read.
- A refusal after a fork's read of one of its keys loses only its reason, so it must still not apply. A peek is removed only if a fork has answered about its ID, and in the peek's last 20 s.
  An erased reply to the change feed excuses the keys of its shard, and no others.
- If the rest is valid, the run is `fork-deletes-commits`. If it is valid only without the erased replies too, it is `unwitnessed-rollback`.
  Otherwise the run fails with the violations that remain.
- Two other violations let the run go on: an ID that only a fork has locked has no receipt (`settlement_forked`), and a fork's result of a member's
  payment is wrong (`members_payment_forked`). If nothing else fails, the run is `fork-deletes-commits`, and no pass.
- If the chosen chain locks such an ID later, its 30 s start no earlier than that.
- A run in which no shard serves after the faults is [independent-fork-stops-shard](bugs/independent-fork-stops-shard.md) if two chains
  have stopped each other. `ConflictObserver` tells the older one by its heartbeats.
  A node must have stopped before the deadline that the run has missed. The run then does what `recover --keep` does for that chain, once, repeats the missed check, and goes on to its final audit.
  Only the time in which no shard serves restarts the 30 s of an ID or a lock. An ID from before the revival needs no receipt, but must resolve. No other kind of failure is attributed.

**What it can still hide.** A wrong answer to an operation that a fork's quorum has answered too, unless it leaves a trace in the records.
`ForkedLockCheck` and `OldEpochCheck` cover some such cases. The first also fails a run in which the chosen chain serves a record that
was written under a fork's lock. A record that a guarded update has written names no writer, so only the history covers it.

**What it does not attribute.** Half of a transaction that has reached a fork of one shard and the real owners of another. That follows from the
known issue, but the run fails, so that somebody reads it.

**Seed 500156** failed at 4bf1e3c0 with no loss on the chosen chain. A fork's delegate had answered a member's read. Votes to a coordinator name no transaction, so the
observer did not link them to that call. It now finds the ID through the attempt's lock request.

**A batch with many forks.** Temporary patches let a sole owner serve and gave forks new clients. Of 300 such seeds, 68 were attributed under these rules, and none had a
violation of the history that remained. One did not end, because a revoked member retried forever, which is fixed. In seed 8343 a sibling sent a client the cached route
of a stopped fork, for a shard that it did not own. The invariant `two_routes` fails on that, and no rule excuses it.

**Tests.** `AnswerFilterTest` has one case for each limit above. `KnownIssuesTest` builds both issues, and adds violations that must not be attributed. `ConflictObserverTest` covers the outage,
and an audit that fails because the wrong chain was kept. `RandomConflictRecoveryTest` runs seeds until four have ended a conflict; a mutation that revives the rival's copies fails it.

**Two errors of the observer** showed once such runs had an audit. A sole owner sends no heartbeat, and counted as the older chain. In 7 of the 8 seeds of [one batch](random-seeds.md#with-no-chain-that-prevails),
the history was thus checked with the fork among the chosen routes. And a conflict between suspended replicas counted as no stop, which failed a run.
