# An ID of the exported network committed in the new one

Found by an independent, model-run test of known issues.

**Symptom.** An ID from `new-id` without an invite, on a clock that was ahead, paid again after the
import. A retry that arrived before the import committed on absent records, which the import then skipped.

**Cause.** The first was judged by its time. For the second, nothing had marked the network yet.

**Fix.** After an import, every ID without the network's tag and without an outcome is expired, whatever
its time. The error names `new-id --invite`. See [the options](transaction-ids.md#the-layout).

**Left open.** The retry before the import. Without the old network's ID, its tag looks like the random
bits of a library's UUID, and the new network cannot know that an import will come. It sees the same
messages as in a run in which that ID is new and must commit. Closing a new network until its import
would need a new option of `init`.

**Tests.** `TransactionIdScenarioTest#importExpiresIdWithoutNetworkTagWhateverItsTime`; the open case
is `idOfOtherNetworkDoesNotCommitBeforeImport`.
