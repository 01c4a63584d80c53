# Prefetched pages exhaust a gateway's heap

**Open.** Found by an independent, model-run test.

**How it showed.** Each member opens one watch, and reads two pages of a partition with 500 records of 2 kB. At about 1,035 members a gateway with 512 MiB has a full heap, and hangs or exits. It should serve about 2,700, and then answer 429.

**Cause.** `PartitionRead` prefetches the next page, and `PageSources` keeps it until the client's next listing. That is up to 448 KiB for each caller, whose watch reserves 28 kB.

**Fix to try.** Release a prefetched page after a few seconds, or do not prefetch for a gateway's callers.

**Test.** `ListingScenarioTest#idleClientReleasesPrefetchedPage` is expected to fail. It shows the retained page, and does not fill a heap.
