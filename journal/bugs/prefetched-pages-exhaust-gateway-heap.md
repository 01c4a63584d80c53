# Prefetched pages exhaust a gateway's heap

**Fixed.** Found by an independent, model-run test.

**How it showed.** Each member opens one watch, and reads two pages of a partition with 500 records of 2 kB. At about 1,035 members a gateway with 512 MiB has a full heap, and hangs or exits. It should serve about 2,700, and then answer 429.

**Cause.** `PartitionRead` prefetched the next page, and `PageSources` kept it until the client's next listing. That is up to 448 KiB for each caller, whose watch reserves 28 kB.

**Fix.** The prefetch is gone, so a client holds only the page that a call has reserved memory for.

**Rejected.** Releasing the page after a timeout, because a burst of callers would still fill the heap. A prefetch for direct clients only would be one more mode.

**Cost.** By the [earlier measurements](../listing.md#measurements) on wide-area links, 5,000 items take 7.1 s in place of 6.0, and 100,000 take 138 s in place of 78.

**Test.** `ListingScenarioTest.downloadsOnlyRequestedPages`.
