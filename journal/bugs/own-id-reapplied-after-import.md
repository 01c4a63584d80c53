# A retry paid twice after an import into its own network

Found by an independent, model-run test of restores.

**Symptom.** A payment committed and was exported, and all disks were lost. The operator adopted an
older copy or revived the shard empty, and imported the export. A retry of the ID committed again, and
another ID whose write the store showed resolved as aborted.

**Cause.** Only IDs without the network's tag were checked against the import's mark.

| Option | Verdict |
|---|---|
| Read the mark for every ID | Rejected. One more round trip, and one shard's outage would stop all IDs. |
| Put the invite's generation into the tag | Rejected. A revival keeps the generation. |
| Raise the first retention watermark | Rejected. The second would follow, and delete outcomes early. |
| An import watermark in each shard's route | Chosen. Owners enforce it, and splits inherit it. |

**Fix.** Before its first write of a line with a version, an import asks every shard for a handoff that
sets the watermark to the current network time. An older ID cannot lock, so it gets its recorded
outcome, or expired.

**Cost.** An import needs a quorum of every shard, and waits for a handoff that is already copying.
In a healthy network it also expires unused IDs and running transactions. The time was not measured.

An ID with a wrong date is [another bug](postdated-id-passes-import.md).

**Test.** `TransactionIdScenarioTest#importExpiresOwnOlderIdsThatHaveNoOutcomeInEveryShard`.
