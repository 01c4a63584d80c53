# The simulator

## Problem

The promises must hold under combinations of faults that nobody would write by hand, and a failure
must replay. That takes the production state machines on simulated time, cheap enough for a million
seeds, and faults that stay inside what the design promises, so that a failure means a bug.

## Design

- **Messages as objects.** By default immutable `Message` objects pass between hosts, with a model
  of the transport: one task's small messages to one peer share a datagram, and loss delays a large
  message. 20% of the seeds run the real datagram transport instead, with an MTU and an uplink rate.
- **Crashes at task boundaries.** The store keeps an undo log. A crash keeps a random prefix of the
  unsynced tasks, and a sync covers no task after the one that asked for it. A crash inside a task
  equals one before it, because the storage contract makes a task's writes atomic.
- **Swarm runs.** Each seed draws a subset of 36 kinds of fault. Some strike just after a vote, an
  accept or a handoff message leaves the victim, since a random instant rarely falls in a handoff.
- **Invariants on messages** (one configuration per epoch, one decision per attempt, one value per
  version, nothing vouched for before it is durable) stop a run at the message that shows the bug.
  The history check runs even after another check has failed, and outranks it.
- **Loss budget.** A kill, wipe, restore or corruption happens only if every configuration that is
  still needed keeps a majority, counting the candidates for its successors as members.
  A candidate is an incarnation that was proposed, or reported a finished copy in the last 45 s.
- **Settlement.** An ID that reached no quorum may never get a receipt, so a receipt is required
  within 30 s only if a quorum was seen to lock it, or to lock one of its records for an attempt that
  was neither released nor superseded. For such an attempt, one grant by a node that has not restarted
  since is enough too. The others must leave no lock, and resolve. For an ID whose
  receipt a quorum has locked, the 30 s run from its last message, [also during faults](bugs/checks-that-cannot-fail.md).
  For the rest they start when the workload ends.

## Measurements

Seeds 1 to 1,200 ran 49 million events and 145,911 transactions in 441 s of user CPU time, JIT
compilation and garbage collection included: 0.37 s and 41,000 events per seed, on a machine with
more runnable threads than cores. The aim was 0.1 to 0.2 s. The profile is flat: the event heap
takes 8% of the samples, computing message sizes and running observers 9%, and NAT tables 3%.

To see whether the checks can fail, one line of the core was broken at a time, on seeds 1 to 40:

| Change | Failing seeds | Check |
|---|---|---|
| A grant leaves before its sync | 40 | `unsynced_reply` |
| Every call counts as the first use of its ID | 14 | `history_outcomes_disagree` |
| An acceptor ignores its promise | 6 | `two_decisions` |
| A merge skips registers | 3 | `two_decisions`, `unsettled_id` |
| A merge skips locks | 1 | `history_lost_commit` |
| A restored store is trusted | 0 | none; it needs more seeds or a scenario test |

## A million seeds

Commit 207261b ran 1,017,600 seeds and 43.6 billion events, in about 80 core-hours. Six failed.

| Seeds | Check | Cause |
|---|---|---|
| 10405404, 11531569, 11771817 | `no_result` | The harness. The only node moved before most clients had reached it, so they could never create an ID, and the planned transactions did not all start. Such clients are now replaced when the faults stop. |
| 11016059, 11277993 | `lock_left`, `lingering_fault` | The harness. A clone staged a shard and was destroyed, another owner was lost, and the elected successor named both. The loss budget tracked candidates by key, so the original hid the clone's loss. It now counts incarnations. A freshness check on ready replies (3 and 8 s old here) would narrow this window in the product. |
| 11322788 | `two_commits` | An undetected block-level rollback, the first exception in [the guarantees](../docs/guarantees.md#rollbacks-that-are-not-detected). One of 3 nodes returned to epoch 2, a second had missed epochs 3 and 4, and the third was down, so the two resumed epoch 2. Clients were naming epoch 4 in their route requests, which now defers resumption and makes this seed pass. That misses a gap of one epoch, or a shard that no client asks about, so the exception stands, and the budget now excludes such rollbacks. |

After these changes, 80,000 new seeds had no failure.

The run was repeated, at a smaller size, after load shedding, the escrow queue and the changes to
unprompted aborts:

| Commit | Seeds | Failures |
|---|---|---|
| d8d470d | 185,000 | Seed 30044668: a node refused a read as overloaded 2.5 s after its slow disk had recovered. The final checks demanded an answer at once, which no detector of overload can give. A check that fails on such a refusal is now repeated once, 3 s later, if its own client was shed within 25 s of the faults. |
| f640b7d | 212,000 | None |
| 265f20f | 290,000 | None. 1,809 seeds had a call refused as overloaded, and 76,658 queued for escrow. |
| c84a9eb | 50,000 | None |
| 42a8d5d | 160,000 | None, on Java 25. 760 seeds preempted a background call, and one repeated a final check. |

None of these seeds found the lost receipt of [the hour](full-scale.md#the-hour): random runs then
demanded a receipt only after a quorum had granted a lock.

The rare paths were reached. These counts are of seeds, among the first 1,006,400 of the million to finish:

| Counter | Seeds |
|---|---|
| `rollbacks_witnessed` | 52,194 |
| `successors_adopted` | 84,985 |
| `simulated_corruption_detected` | 89,395 |
| `value_fetches` | 100,723 |
| `expired_locks`, `decision_records_deleted` | 120,808, 120,809 |
| `stagings_failed` | 177,162 |
| `splits` | 347,429 |
| `ballots_rejected` | 373,962 |
| `accepted_values_adopted` | 856,686 |
| `receipts_resolved_unprompted` | 938,137 |
| `messages_dropped_overflow` | 14 |

## Known bugs as a test of the runs

All those seeds passed on code with six bugs that independent tests then found. The runs now also have slow functions,
functions that read and add to one key, bursts of appends and declines, sizes at the limits, reordered attempts, slow and
uneven client links, restarts under a queued update, images from before the first start, and rollbacks in a partition.

Each bug was then put back. Seeds count from 1, and only those whose plan has the relevant workload or fault were run, so
the first failing seed is an upper bound. Any change of the protocol or the workload changes these numbers.

| Bug | Put back by | First failing seed | Check |
|---|---|---|---|
| `snapshot-real-time-cycle` | The code before 651c13a | 18 | `history_addition_order` |
| `oversized-message` | Its mutations | 79 | `message_size` |
| `old-epoch-quorum` | The code before 651c13a | 186 | `old_epoch_read` |
| `declines-delay-settlement` | Its mutations | 587 | `late_settlement` |
| `lost-add-after-restart` | The code before 651c13a | 153 before the deadlocking workload was added, and none up to 1,774 with it | `history_stale_read` |
| `lost-add` | da1d1ec, without replayed rounds | None of 408 runs among 22,888 seeds | |
| `lost-add` | The two edits below, with replayed rounds | 14; 10 of 51 runs up to seed 568 | `lock_became_shared` |

Four were found only after the runs had been aimed at them.

- The history checker does not order additions, so `OrderWorkload` checks that one cycle by itself. It appears only if the
  slow writer's network time is ahead.
- A client that names a later epoch prevents a fork, so most clients reach the restored nodes only after their wait.
- Random transactions on 64 ledgers did not fill a message; a burst of 48 blind appends does.
- A restart must follow the vote request of an update that has queued. Three seeds up to 1,458 failed, and passed once a
  merge cleared the grant.

`lost-add` needs an attempt that queues with an addition and votes with a version check. A workload of deadlocking
functions had one in 88 of those runs, but in three runs that were examined the vote was nearly always stale or waiting.
`LockInvariant` would stop a run at the reordered request. Holding each request until its successor had arrived found nothing in 79 runs.

Most such runs now replay an attempt's earlier lock requests after each new one. The fix can no longer be reverted, so two edits put the bug
back: a late queue request overwrites the change of an exclusive lock, and a coordinator queues with an addition for a key that it has read.
The second makes such attempts more frequent than at da1d1ec, which was not rerun. With the first alone, 55 runs had no such attempt. With
the optimistic retries of da1d1ec in place of the second, 103 runs had three and no failure, even when most functions declined.

## Wrong guesses

- **Checking a rollback against the current configurations is enough.** An image from the time when
  its node was the sole owner resumes that epoch at once, having no co-owner to ask, and chooses a
  second successor (3 of the first 400 seeds). Nobody is asked who could witness that rollback, so
  such images are excluded. Two rolled-back disks could likewise form a majority of a past
  configuration, so a run has at most one rollback.
- **Candidates can be read from stage replies.** A reply does not name its source, and a plan may go
  ahead without a straggler's reply. Kills of uncounted candidates took the majority of the next
  configuration in 2 of 1,000 seeds. Candidates now come from stage requests and proposals. A second
  reader checked whether counting them for 45 s spares the system much. Seeds 1 to 600 inject 625
  losses with 45 s, 634 with 5 s, and 653 with 0 s, where one seed fails. The margin stays.
- **Every peer that is asked to stage is a candidate.** Replies now name their source, and no plan
  goes ahead without a ready reply from each new incarnation, so that rule only protected newcomers
  during their copy. Without it, 500 seeds with several kinds of loss inject 862 losses, up from
  816, and 4,500 such seeds pass.
- **A configuration larger than the running nodes is the harness's fault.** Supplying more nodes hid
  a real defect: a shard grew to 7 owners while it counted owners that had been dead for 20 s as
  live. Replacements now arrive only during the first 30 s after the faults stop.
- **A leave can count against the loss budget until the run ends.** After a few leaves the budget
  permitted no loss at all, so a clone that had become an owner could never be removed, and a healthy
  cluster failed `lingering_fault` (2 of 130,000 seeds). Every leave has ended when the faults stop,
  so its reservation is now released 45 s later.
