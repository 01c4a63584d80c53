# Version-checked appends downloaded about one record in each attempt

**Fixed.** Found by an independent, model-run test, on idle nodes with 50 to 300 ms of delay and 1% loss.

**How it showed.** One request appended 2 bytes to each of several ledgers of 250 KB, and expected their versions. It was refused as `unavailable`: 4 of 4 calls
with 20 ledgers on 7 nodes, and 3 of 4 with 8 on 3 nodes. With a long timeout 32 ledgers took 143 s, and a member's call still failed.

**Cause.** `ReadRound` abandons an attempt whose downloads exceed 3 recovery delays, and dropped them. The snapshot before the next attempt read only one key.
A member also downloaded every value before it found that it had to delegate.

**Fix.** The call keeps the finished downloads, and that snapshot reads all the missing values. A member delegates instead, if they may exceed its quota of locks.

**A second cause.** An owner drops a value after 20 to 40 s without use, so a longer upload lost its first values, and was refused with any timeout.
`ValueUpload` now offers its complete values again every 10 s.

| One run of each, on real nodes | Administrator | Member with `read,write` |
|---|---|---|
| 8 ledgers, 3 nodes | 16 and 17 s | 10 and 11 s |
| 20 ledgers, 7 nodes | 12 and 15 s | Refused at the default timeout of 20 s, twice |
| 32 ledgers, 3 nodes, a timeout of 180 s | 33 and 34 s | 27 and 28 s |

**Limit.** The values still cross the links whole, so megabytes of them need a longer timeout there.
[A lock with only the suffix](checked-appends-exceed-lock-limits.md) would avoid that.

**A third cause.** A delegate had 12 s for a step, and a member replaces an unavailable delegate only once. If the owners needed longer than both to exchange the values,
the member was refused with any timeout. A member's poll now restarts the 12 s, up to its own timeout, while the delegate uploads values or has read over 1 MiB.
It does so only while no record is locked, so no lock lasts longer than before. A poll that arrives after the 12 s, or after a suspend, extends nothing.

**Cost.** A member that keeps polling keeps its part of a delegate's memory for as long as the transfer advances. A slow delegate is no longer replaced after 12 s. This part was not run on real nodes.

**Tests.** `CheckedAppendScenarioTest`: `downloadsEachLedgerAboutOnceOverSlowLinks`, whose first version made 144 downloads of 24 ledgers before the fix and 27 after it,
`memberDelegatesBeforeItHasDownloadedEveryLedger`, `ownersKeepFirstValueUntilLongUploadEnds` and `memberCommitsWithLongTimeoutIfUploadOutlastsStepOfDelegate`.
`DelegationProgressScenarioTest`: `pollsExtendUploadOfDelegate`, `uploadOfDelegateEndsAfterLastPoll` and `pollDoesNotExtendUploadOfStoppedDelegate`.
