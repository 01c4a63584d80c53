# Can a newcomer explain and change the protocol?

The test: a reader who has not seen the code explains a booking and a restart from the docs, and then makes a small protocol
change with its test in 20 minutes. A model took it at e081b48a. The explanation had three errors, and **the change took 35 minutes**.

## The explanation, written before reading any source

**A booking.** The client draws an ID, whose hash selects the decision shard. In round 1 it requests a read lock from the 7 owners of each key, and a lock on the ID's receipt from the 7 decision owners. Each owner syncs the lock and replies with the record, its lowest permitted timestamp and the earlier locks. With 4 grants in one epoch, whose predecessors' outcomes it knows, the client runs the function. In round 2 it sends each value to its owners, and proposes COMMIT at ballot 0, with the writes, to the decision owners. It returns `Committed` after 4 accepts and 4 acknowledgements for each write. The learner counts the same replies and announces the outcome, and the owners then apply the value and release the lock. The client sends nothing after round 2.

**A vanished phone.** No lock expires. After the recovery delay each decision owner sends the learner a promise. Empty promises from all 7 prove ABANDON. Otherwise the learner runs Paxos: it adopts an accepted COMMIT, delivers its writes and proposes an irrevocable COMMIT, or proposes ABANDON if its quorum has none. A record's owner learns of ABANDON when it asks about its overdue lock. After 15 s of silence a decision owner commits an aborted receipt.

**A restart.** The node draws a random incarnation, so no configuration names it and it does not vote. If a majority of the owners has kept running, they hand off to an epoch with the new incarnation, and the node copies the differences. Otherwise it waits for a majority, checks that its store is neither a copy nor behind what a co-owner has seen, merges from all that answer, and then waits 3.5 s. It then votes only on a successor with the new incarnations, which serves requests.

## What was wrong

The comparison covered `LockVoter`, and parts of `Attempt`, `OpenAttempt`, `Recovery` and `ReplicaResumer`.

| The reader said | The code | Cause in the docs, now corrected |
|---|---|---|
| The client sends nothing after round 2. | The client announces the outcome too. | The overview named only the learner. |
| The learner runs the recovery. | It does if a quorum has no proposal. Otherwise the decision owners take turns by rank. | The diagram showed only the first case. |
| A node merges, and then waits 3.5 s. | The wait starts with the merge. | They were consecutive steps of a list. |

## The change

An owner refuses to lock a record whose value is `frozen`, and the client's result has a new `RefusalKind`. That took 10 lines in
6 files and a scenario test of 7 lines, which passed at its first run. The change was then discarded. It had no mutation, no
static check, and no test for members or HTTP.

The 35 minutes were four rounds of reading and editing. Three outages of the reader's own connection took most of that time, and were
not timed separately, so the run does not show whether 20 minutes suffice. The first build took 32 s, the build after the
change to a `.proto` file 28 s, and the test class 3.5 s, on two shared cores.

`architecture.md` led straight to `LockVoter`. The way back from a vote to the result took two more searches, because
the reading list named neither `LockRound` nor `AttemptFailure`. `CONTRIBUTING.md` now has this change as its example.
