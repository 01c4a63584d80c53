# A function through a gateway starved on a busy key

A model-run tester's function read a deposit with 3 additions a second, at 60 ms of delay. Through `QuorateHttpClient`, 0 of 5 calls committed, each after 13 or 14 executions. Over UDP all 5 did.

**Cause.** A gateway's read took no lock, so nothing paused the writers between the read and the commit.

**Fix.** After a conflict, the client's reads name its ID and a hold time. The gateway starts an ordinary function call, and continues it with the commit's request.
That request still names its versions, so a lost lock or another gateway costs only a rerun. A function that declines or throws on several such reads reruns on a snapshot.
A locking read that is refused leaves the ID open, and the gateway reads a snapshot. The first version aborted the ID.

| Rejected on paper | Why |
|---|---|
| A barrier that the function's ID passes | A member's quota permits one in about 30 s. |
| Keep the locks after a stale commit, and let the client read a snapshot | A snapshot passes several queued read locks only after 2 s, so rivals would slow each other down. |

A watch through a gateway also delivered nothing for 40 s while its own client appended to the key 4 times a second, at 100 ms of delay.
Each commit waited 3 s for the watch. After one slow read those waits expired in a steady stream, which overtook every further read.
A waiting commit now returns when the next read starts, which includes it. That cause comes from the code, and no test reproduces it.

**Tests.** `GatewayFaultTest#functionCommitsOnKeyThatChangesDuringEachRoundTrip` and `FunctionOrderTest#rerunsFunctionThatDeclinesUnderLocksOfGateway`.
