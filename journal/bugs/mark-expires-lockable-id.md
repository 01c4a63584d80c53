# A member was told that an ID was expired, and the ID then committed

Found by an independent, model-run reading of the fixes to IDs and import.

**Symptom.** In a shard that knew of an import only by [the mark](import-mark-blocks-ids.md), a member resolved a full invite's ID as
expired, and that ID then committed. The ID had the bits of a local clock, as one in 4,096 tagged IDs of da1d1ec has by chance.

**Cause.** The client expired such an ID by the mark, but owners refuse it only once their route has a watermark.

**Fix.** The mark expires only IDs without the network's tag, at no cost. A watermark is always younger than the IDs of an earlier
release, so their chance bits expire nothing else than an ID that is dated after it.

**Test.** `RevivalScenarioTest#markOfEarlierReleaseDoesNotExpireTaggedIdThatCanCommit`.
