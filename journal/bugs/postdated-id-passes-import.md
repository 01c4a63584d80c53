# An ID that a fast clock had dated applied again after an import

Found by an independent, model-run test of the fixes to IDs and import.

**Symptom.** No node answered, so a client dated an ID by its own clock, which was ahead. The ID committed, its outcome
was lost, and its effects were imported. A retry committed again.

**Cause.** The [import watermark](own-id-reapplied-after-import.md) judged every ID with the network's tag by its time.

| Option | Verdict |
|---|---|
| Commit no ID before its date | Rejected. It stops such a client in every network, and clocks still decide. |
| Put a hash of the import watermark into each new ID, and let owners require it | Built as a prototype, and rejected. It expired the postdated ID without any clock. But it also expired IDs that a running administrator and a member created after an ordinary import, since they had not heard of it. No owner can tell those from postdated ones. Two existing tests failed so. After an interrupted import, shards would also require different hashes. |
| Raise the watermark to the export's timestamp | Chosen, for IDs that fast nodes dated. Timestamps never fall, so the export's is above the network time of each of its commits. |
| Mark the ID | Chosen. Owners can read the mark in a member's ID too. |

**Fix.** If no node has told a client the time, it sets the 12 bits after the UUID's version. After an import, such an ID
with no outcome is expired, whatever its date. A delegate's ID inherits the mark.

The import of a network's own export raises the ID floor, and so the watermark, above the export's timestamp.

**Cost.** In a network that has imported an export, an ID that was created before any node answered cannot commit. If the export's
timestamp is ahead of the clocks, a running client's next ID is expired too, until it has asked for the time again.

**Changed in 0.3.0.** An adoption expires every earlier ID without a clock, and the mark's cost is gone; see [IDs and generations](../id-generations.md).

**A retry before the import.** A revived shard treated an ID whose receipt it had lost as unused: it aborted the ID, or committed it again. Its configuration now has the time of the revival, and
nobody can lock the receipt of an earlier ID (`RevivedOutcomeScenarioTest#expiresIdWhoseCommitIsLost`). The import watermark could not serve: it also expires every UUID of a library, and IDs of other shards.
The cost is that the calls of the outage are expired instead of aborted. The survivors cannot tell when a majority stopped, because it may only have been cut off.

The first version trusted the new owner's clock. A model-run tester found that a fast one expired a library's new UUIDs for a day, and that a slow one expired nothing.
The command now refuses if that time is more than 10 s from its own clock, which also protects the version floor.

**No ID commits before its date.** A library's UUID from a fast clock committed at once, so a revival that lost its receipt did not expire it. Every ID that network time has not dated now
waits for its date, a library's with a margin of 5 s, and is aborted if that takes over half of the timeout (`ForeignIdScenarioTest#retryOfPostdatedIdAppliesNoSecondTimeAfterRevival`).
The client checks this, because owners admit no client of an earlier release and a modified member would only harm its own ID. The cost is that a caller whose UUID library is over 15 s
ahead of network time cannot commit with the default timeout.

**Clocks of most nodes that were ahead.** A revival now expires the IDs up to its owner's [horizon](../../docs/protocol/retention.md#clocks), the most advanced network time that any running node knows of
(`RevivedOutcomeScenarioTest#expiresLostIdThatFastClocksHaveDated`). The ID floor then dates new IDs after it. The cost is that a library's UUIDs in that shard are expired until the calendar has caught up.
A restart raises the horizon by 10 s, so the first version expired a running client's next ID after every restore. The second ignored a lead below a minute, which a reading found.
The survivors now repeat their loss check until a horizon that is at most 45 s ahead has passed (`expiresLostIdThatSlightlyFastClocksHaveDated`). A revival takes up to that much longer, or 10 s after a restart.
The check kept the horizon of its first poll, which an independent, model-run test noted. It now also counts one that a survivor learns before the check ends (`expiresLostIdWhoseHorizonArrivesDuringLossCheck`); a later one is ignored if it leads by at most 45 s.
A wait after the fences was built first: a chain that the operator had omitted resumed during it (`RepeatedRevivalScenarioTest`).
A backup from before the clocks went wrong has no such evidence.

**Left open.** Only a revival loses outcomes within a generation. In one run the ID has committed and its receipt was lost; in the other it is unused, and a client
dated it after the import. The owners have the same state, and must commit the second. So an unmarked ID still passes there if it is dated after the revival, the import and the export's timestamp: an earlier release dated
it by a fast local clock, the ID floor dated it (by the code, a full restart lowers that floor to the last watermark), or nothing committed before the fast clocks were corrected. The import has no timestamp if the
file lacks its last line, or if a Java caller passes no `ExportSummary`.

**Tests.** `ImportExpiryScenarioTest#importExpiresIdThatLocalClockOfEarlierReleaseDatedAfterIt` and
`importExpiresIdThatFastNodesDatedBeforeExport`, and `ImportExportTest#expiresIdsUpToTimestampOfOwnExport`. The open case is
`TransactionIdScenarioTest#importExpiresOwnOlderIdThatIsDatedAfterIt`.

**Open conditions.** A revival loses the outcome of a transaction ID that is dated after the revival. An earlier release has committed such IDs, fast clocks of most nodes date them if every survivor is from an earlier backup, and any recent ID is one if the clocks of both the new owner and the operator are slow. A retry then applies a second time, even after an import, if the import and its export precede the ID's date.
