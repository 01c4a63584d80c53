# A member's requests may exhaust a delegate's heap

**Fixed.** Found by a model-run reading of the code.

**How it showed.** Only in the simulator, where three delegates read 15 MiB for each of 12 small requests at once. Nine runs on nodes with 256 MiB caused no crash, and the four that logged the heap had at most 100 MiB live.

**Cause.** `DelegatedCall.admitValue` and `BodyExecution.readSnapshot` charged no values once a request was submitted. A session could then hold 16 MiB, and was charged 32 KiB.

**Fix.** Those values are charged before their download, to a budget of 16 MiB that shrinks with the heap. Past it, a read under locks waits, and a snapshot ends the request as unavailable, with that cause.
The budget is separate from the member's quota and from the sessions' budget, which requests could fill and then all wait for room.

**Cost.** A delegate reads the values of one largest request at a time. Below 256 MiB of heap, it refuses a request that reads more than 1/16 of the heap, or 4 MiB if that is more.

**Test.** `DelegateMemoryScenarioTest#refusesRequestsWhoseValuesExceedBudgetAndThenServesAgain`.
In one run of 60 s, three node processes with 128 MiB served 40 callers, half of them members, whose transactions had up to 61 records of 256 KiB or less. None exited, and at most 55 MiB survived a full collection.
Of 178 delegated requests, 104 were refused for memory. The other callers' refusals as unavailable were between 45 and 55%.
