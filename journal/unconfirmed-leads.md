# Unconfirmed leads

Independent, model-run tests of the fixes, and the work on them, left these leads. None has been reproduced. They come from
reading the code unless a run is named. Suspected losses and wrong answers come first.

## Data and answers


## Progress

- `set-aside/` can fill a small disk.
- Growth from 1 to 3 owners keeps no margin below the disk limit.
- A new owner that restarts 256 times before it hears of its handoff cannot create the role.
- A simulated sell-out's median rose from 0.85 to 2.0 s, and the cause was not isolated.
- In one run, calls were still often unavailable 8 s after an overload had ended.
- In one outage, a blind `put` that contended at the surviving owner was refused as `conflict`, not as `unavailable`.
- In one run, `leave` took 123 s beside a slow refill, although a fast spare was free.
- An export's pinned rows may make a newcomer refuse a shard that fits.
- Requests of members alone do not speed up a node's agreement on the time.
- An owner's record of a call's latest message is volatile. With one owner cut off and another restarted, a running call can be aborted.
- Growth waits up to 120 s while an owner is overloaded.
- A minority that passes heartbeats but never a page may block a resumption.
- After `pause`, `resume` and `pause` in quick succession, the node may stop before the second handoff has ended.

## Random seeds without a diagnosis

Each in this list fails at 790d3665 with a lack of progress, and has no violation in its history. None has a test.

- 230088, `not_resumed`: three owners restart in turn, and one of them then reports no phase in the next two epochs. The shard waits about 11 s in each,
  as in [interrupted-handoff-resumes-twice](bug-interrupted-handoff-resumes-twice.md), and commits after 35 s. Why the second wait is not inherited is not known.
- 231816, `unavailable`: the only owner has moved, and a client knows only the other node. After its restart, that node talks to the owner, but no
  reply to the client's route requests is delivered in 59 s.
- 235526, `unavailable`: a client reaches only restored nodes, which 6 s after a partition still name epoch 1 at an old address. Its read fails after about 2 s,
  although its timeout is 30 s. The stale answers may count as the lookup that shortens a call after an outage.
- 236783, `late_settlement`, and 237138, `unavailable`, were not examined.

Seed 236533, which fails there with `history_partial_commit`, has a diagnosis: [fork-commits-refused-write](bug-fork-commits-refused-write.md).

## Tests

- `SourceCopy.finishIfSourceIsUnchanged`, the stalled queue of `JobWindow`, and the missing space margin below 7 owners have no
  test of their own.
- `admitsNoMoreDeclinesThanItCanSettle` is near its lower bound of admitted IDs, so an unrelated change can break it.
- The traffic bound of `formsALargeNetwork` held on its own seed but not on seeds 2 and 4, so an unrelated change can break it.
