# An owner that fails during its abort delayed an ID past 30 s

Found by a model-run tester on three real nodes with 240 to 300 ms of delay. A phone vanished with 150 IDs, and one node failed 15 s later. The last ID settled after 33 to 35 s in
5 of 8 rounds with 5% loss, and after 33 and 37 s in 2 of 13 rounds with 2%. With no failure it took at most 19 s.

**Cause,** from simulated traces. The abort starts at 15 s. The survivors need until about 23 s to recover the failed owner's attempt. Their own attempts then start 0.8 s apart, which is less than a
retransmission takes. If the first lock request is lost, each holds its own lock, neither has a quorum, and another 6 to 9 s pass.

| Seconds until the last ID settles, 8 seeds | 5% loss | 10% loss |
|---|---|---|
| Before | 24.3 to 27.2 | 26.1 to 35.4; 4 above 30 |
| Ranks up to 2.4 s apart, among the owners that answer | 22.2 to 29.3 | 27.0 to 32.1; 1 above 30 |

That change did not keep the bound, and was dropped.

**Fix.** Three changes, none to a safety rule. The table has 16 seeds, and adds one change in each row.

| Change | 5% loss | 10% loss |
|---|---|---|
| None (a138e737) | 24.6 to 32.0 | 27.8 to 36.6 |
| An unprompted abort gives way as soon as one owner shows a split with an older attempt | 24.0 to 31.0 | 27.2 to 34.2 |
| An abort that follows a failed one sends each request twice | 23.8 to 28.8 | 27.6 to 35.0 |
| Owners do not wait for a learner that is the silent coordinator itself | 21.2 to 25.0 | 23.8 to 27.8 |
| The last two without the first | 22.4 to 29.4 | 24.8 to 29.8 |

The last cause was the largest. An owner is the learner of its own abort, so the survivors waited twice its doubled recovery delay, up to 7 s, for it to count their promises.
Real nodes were not timed again.

Untried: an earlier first abort, which needs a shorter delegation too; and aborts that share the receipt's lock, since they all write the same value.
