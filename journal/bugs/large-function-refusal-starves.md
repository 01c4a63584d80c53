# A member's function with large reads gets `conflict` in place of `forbidden`

**Fixed.** Found by `BusyKeyScenarioTest`, after [a snapshot began to wait](revival-lowers-version-in-healthy-shard.md) until an owner of the key knows a commit.

**How it showed.** A member's function reads five values of 256 KiB and a key that changes five times a second, and then breaks a right. Within the default 20 s it was refused as a retryable `conflict`,
with each of seven seeds. With a timeout of 60 s it got `forbidden`, with each of four. Nothing was written.

**Cause.** For the rerun, a delegate locks the busy key while the member reads its snapshot. Two things ended that lock, and each cost an execution of about 5 s. The wait only made the snapshots slow enough to show it.

- The lock was held for the function's time, and not for the downloads before it.
- The debit was a voted key. Its failed vote ended the attempt, so the snapshot that decides the guard found the busy key changed.

**Fix.** The member asks for the longest hold, which the delegate limits to 5 s as before. A delegate that holds only some of the member's reads locks the guarded keys too.

**Cost.** Such a rerun takes one more round trip, and delays the busy key's writers for longer.

**Tests.** `BusyKeyScenarioTest#overdraftWithLargeReadsIsReportedAfterReadOfBusyKey`, which passes with each of eight seeds, and `#overdraftWithLargeReadsNeedsOneRerun`.
