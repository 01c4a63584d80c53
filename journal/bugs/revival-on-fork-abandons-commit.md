# A revival can trust a lock break that a fork has chosen

**Open.** Found by a model-run reading of the docs and the journal.

**How it showed.** It has not been run. A revival that runs before a fork is known can abandon an undelivered commit of the chosen chain.

**Cause.** A closed shard relies on the [lock breaks that a change lists](../lost-breaks.md), and such a list may come from a fork.

**Fix to try.** Name the chain in each listed break.

**Test.** None. No scenario yet combines a fork, a lock break and a revival.
