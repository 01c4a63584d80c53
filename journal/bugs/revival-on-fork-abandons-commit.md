# A revival can trust a lock break that a fork has chosen (narrowed)

Found by a model-run reading of the docs and the journal.

**How it showed.** In the simulator, a client sends a change that [lists a break](../lost-breaks.md) which the chosen chain never made, as a client of a fork would. The majority is then lost.
The closed shard restored the break, which ended the write lock of a committed attempt. The survivors had that write, and the revival dropped it.

**Cause.** A closed shard relies on such lists, and they name no chain.

**Fix.** A restored break ends no lock that has a change. It only refuses the delivery of that write, which no proposal of this release needs.

**What remains.** A `COMMIT` of an earlier release that carries the write, and is still undelivered, is abandoned. Naming the chain in each listed break is untried.

**Tests.** `RevivedWriteScenarioTest#breakThatForkHasListedEndsNoWriteLock`. `#breakThatForkHasListedAbandonsNoCommitOfEarlierRelease` is expected to fail. Both forge the list, and run no fork.
