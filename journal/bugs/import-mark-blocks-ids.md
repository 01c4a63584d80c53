# One shard's outage blocked every ID without the network's tag

Found by an independent, model-run test of known issues.

**Symptom.** While the shard of the import mark had no quorum, every UUID from a library gave unknown,
in a network that had never imported anything.

**Cause.** Each such call first read that one key.

**Fix.** The call reads its own receipt, and the route of that shard says whether there was an
[import](own-id-reapplied-after-import.md).

A shard that an earlier release or a revival created cannot tell, because an earlier import may have left only the mark. Its first owner
therefore reads the mark (`ImportMarkCheck`). If it is absent, a handoff records that there was no import.

That alone would let a shard that is revived during an import record that there was none, and apply an ID twice. So an import confirms
every shard's watermark again after it has written the mark. A shard that is revived later finds the mark.

**Cost.** One more handoff for each shard after an upgrade or a revival, and one more poll of every shard in an import; not measured.

**Limits.** The shard needs the mark's shard once. If the mark exists, the shard keeps reading it until the next import. An untagged ID
without an outcome is then unknown in place of expired during that outage, and could not have committed either way. Recording
a watermark there would also expire one in 4,096 tagged IDs in the outboxes of da1d1ec, which have the bits of a
[local clock](postdated-id-passes-import.md) by chance.

**Tests.** `TransactionIdScenarioTest#idWithoutNetworkTagNeedsNoShardButItsOwn`, and in `RevivalScenarioTest`
`idWithoutNetworkTagInRevivedShardNeedsNoOtherShard`, `shardWithoutImportWatermarkChecksMarkOfEarlierRelease` and
`importMarksShardThatWasRevivedBeforeItWroteMark`.
