# An ID of the exported network committed in the new one

Found by an independent, model-run test of known issues.

**Symptom.** An ID from `new-id` without an invite, on a clock that was ahead, paid again after the
import. A retry that arrived before the import committed on absent records, which the import then skipped.

**Cause.** The first was judged by its time. For the second, nothing had marked the network yet.

**Fix.** After an import, every ID without the network's tag and without an outcome is expired, whatever
its time. The error names `new-id --invite`. See [the options](../transaction-ids.md#the-layout).

**Left open in 0.2.0.** The retry before the import. In one run, a library's UUID has committed in the old network,
and is retried in the new one. In the other it is new. The new network sees the same messages and cannot know
that an import will come, and any UUIDv7 is promised to commit. The same holds for a network's own ID
after it has lost that outcome.

That argument does not cover an ID with another network's tag. Those issued so far look like a library's
UUID. New ones could be made recognizable, but each way costs more than it gains (on paper; [the layout](../transaction-ids.md#the-layout) has 74 bits):

| Option | Verdict |
|---|---|
| A marker that all networks share, beside the tag | With 24 bits for it, 26 random ones remain, and IDs collide about 2,000 times a year at 3,000 a second. A function under a colliding ID is reported as committed. |
| Split the 24 bits into a marker and a network | With 12 each, one library UUID in 4,096 is expired in a network that has never imported, and one foreign ID in 2,048 passes for the network's own. |
| Another UUID version | The API promises version 7, and that any UUIDv7 commits. Version 8 identifies members, whose IDs another network does reject. |

None would help an ID of a release, from a library, or from the same network.

**Fix in 0.3.0.** The retry cannot be refused, but the import can. See [IDs and generations](../id-generations.md).

**Tests.** `TransactionIdScenarioTest#importExpiresIdWithoutNetworkTagWhateverItsTime`,
`ImportExpiryScenarioTest#idThatPartialImportHasExpiredNeverCommits`, `ForeignIdScenarioTest` and
`ImportExportTest#refusesExportIfRetryHasReachedNewNetworkFirst`.
