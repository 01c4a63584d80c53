# Model checking

## Problem

The commit protocol, guarded updates, handoff and retention were argued on paper. A simulator samples
interleavings of the real code; it cannot show that a rule holds in all of them, or that a rule is
needed. `model/README.md` describes the models as they are. This entry has what they found and how
they got their shape.

## What was found

The paper arguments held within the bounds: delegation, the superseded rule, the confirmation round,
read marks across a handoff, folds, activation from one owner, and the two watermarks. Each defect was
in something that no argument covered. All three were first suspected while comparing the code with
the models, and TLC then confirmed the first two.

1. **A prefetch folded past its own open attempt.** After a conflict the coordinator reads ahead and
   ignores its own locks. The result is valid only if that attempt does not commit, but it was sent as
   read repair and used as evidence of being superseded. In 10 steps: P writes version 1 through a
   backup; update V commits on top of it at a quorum that includes a lagging owner; the prefetch sees
   version 0 and V, and folds them into a second version 1. Its writer is not P, so P announced
   `ABANDON` after committing. Such a read no longer folds. The weakening `FoldPassesOpenAttempt`
   keeps the trace.
2. **Guarded updates are not strictly serializable across keys.** T3 holds a shared lock on x at
   timestamp 2 while its request for y is delayed. T1 commits on x at 3 and is acknowledged. Only then
   does T2, with a slow clock, commit on y at 1. T3 commits, and the order is T2, T3, T1. An exclusive
   lock would have made T1 wait for T3.

   | Option | Result |
   |---|---|
   | Delay only the acknowledgement until earlier locks are decided | Held with 2 keys (368,985 states), but that model was too small: T3 can itself be decided with an undecided predecessor on a second key, which passes the inversion on to a third. Rejected on paper. |
   | Delay the decision until earlier locks are decided | Held with 3 keys (369,045 states). It chains the decisions on a hot record, which is what shared locks exist to avoid. Not built. |
   | State the weaker guarantee | Recommended at first. None of the five promises depends on the stronger one. Kept for adds. |
   | Delay the decision until earlier appends are decided or ready | Built for appends; see `guarded-updates.md` and finding 5. |
3. **The retention check could count unsynced records.** Only the last page of a read reply waited
   for the disk, and 512 long keys fill more than one page. This is `DeleteUnapplied` after a power
   loss. Every page now waits.

Two later extensions were each read against the code first, and TLC confirmed one defect in each.

4. **A followed lock could yield a record above the read timestamp.** An owner that holds a read
   reports its record and the lock, and the reader completes the answer with the lock's outcome. An
   ordinary answer checks that the record is not newer than the read; the report did not. A lock's
   `t0` can lie below its record's timestamp, so after `ABANDON` the reader took a version from the
   future. The weakening `FollowAcceptsNewerRecord` keeps the trace.
5. **A backup could commit an append that others had stopped waiting for.** An append waits for locks
   with a lower `max_timestamp`. D appends to x and y at `t0` = 3, and confirms at 5. A confirms on x
   at 4, does not wait for D, and is acknowledged. Then T starts, and commits on z at 1, followed by
   E on y and z at 2. With E applied, a delayed first-round request gives D an uncontended quorum on
   y, and a backup commits D at 3. The order is T, E, D, A. The model holds if an attempt with several
   appends does not delegate. The trace needs all 4 transactions. Such attempts now delegate again:
   an append counts as earlier by the lowest timestamp at which it may commit, so A waits for D.

## Rules that turned out not to be needed

- **Checking the other updates' guards, and confirming every contended update.** A grant lies above
  the `max_timestamp` of every other lock. So a quorum that permits U's timestamp has seen every update
  that can be ordered before U, and U needs to check only its own guard. By the same argument a
  contended first round that permits `t0` needs no confirmation; the cycle of three that
  `guarded-updates.md` fears cannot have rising timestamps. `OwnGuardInOneRound` dropped both rules and
  held: for three updates with equal `t0` (353,914 states), which exercises the first, and for two
  with different `t0` (50,065), which exercises both. Three updates with three values of `t0` passed
  1.5 million states with no violation and did not finish. What is needed is that claims come from
  votes that permit the commit timestamp: `SkipConfirmationRound` breaks a guard. The protocol has
  since [dropped the confirmation](voted-path.md), and `OwnGuardOnly` is what is left.
- **`max_timestamp` for version-checked writes.** Dropping it in a merge was expected to give a stale
  read in Snapshot, and did not: a read at or above `t0` is held until the outcome, and then meets the
  newer record. Guarded updates do need it, because a committed shared lock above the read timestamp
  is skipped. The weakening moved to Guarded.

## Tool

TLC, from Maven Central, so that the check needs nothing that the build does not. Spin was not
measured. TLC finds about 3,000 to 10,000 distinct states a second on one core with these models, so
their size decided everything below. Starting it costs about 2 s, which is most of the quick mode.

## Keeping the models small

| Change | Before | After |
|---|---|---|
| Snapshot: only a read's last round, with the freshness replies taken at its start; a coordinator counts only votes that permit its timestamp | over 918,000 states, unfinished | 15,934 |
| Handoff: a role is created when it is chosen, and a restart may forget a joining role | 494,880 (split) | 89,040 |
| Ordering with confirmation rounds: `t0` is fixed, and only one attempt confirms above the lowest permitted timestamp | over 6.4 million with `t0` fixed, unfinished | 425,626 |

One model of everything was not tried. Three guarded updates take 373,781 states with no outcome
delivered, so three updates together with folds or a handoff are left to the simulator.

A weakened run checks only the invariant that it is expected to violate, so that it cannot pass by
breaking another one first. Three weakenings did not fail as first written, apart from the one above.
One needed a proposed timestamp above the read's, one needed values that let a guard break, and one
broke no rule that version-checked writes rely on. Without the expected results in `checks.txt` these
would have been gaps in the bounds that nobody saw.
