# A revival reported an abandoned ID as committed (fixed)

Found by a review of the design, and shown on real nodes by an independent, model-run test.

**Symptom.** One decision owner accepts a proposal. The others abandon the attempt, a rival commits on its versions, and they are lost.
After the revival the ID is `committed`, and none of its writes has applied.

**Cause.** That of [refused-id-commits-after-revival](refused-id-commits-after-revival.md). The record owners answered the delivery with
their cached `ABANDON`, which counted as a delivery. Without the cache they acknowledged a write that their record had made obsolete.

**Fix.** The same; see [revived-accepts.md](../revived-accepts.md). A cached `ABANDON` also overrides the accept of a restored majority.

**What remains.** See [restored-copy-revives-refused-id](restored-copy-revives-refused-id.md).

**Tests.** `RevivedAcceptScenarioTest#expiresIdWhoseLocksWereReleased` and `#expiresIdThatWasAbandonedAfterBackup`.
