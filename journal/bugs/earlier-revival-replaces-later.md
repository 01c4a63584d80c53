# earlier-revival-replaces-later

Fixed. **Found by** an independent, model-run test of the fixes to revival.

**How it showed.** `recover --invite` failed after its fences and was run again. Its survivors then failed, and the shard
was revived on another owner, which served commits. When the first survivors returned, the earlier revival won, and the
later commits were only in `set-aside/`.

**Cause.** Each attempt took the generation after the highest that it saw, so the earlier revival had generation 2 and
the later one generation 1. `Branches.isFork` compared [the times of revivals](two-revivals-share-epoch.md) only
within one generation.

**First fix.** A revival's generation was the number of seconds since 2025. The earlier revival still won if a clock was wrong by more than the time
between them. Those epochs exceed 2^53, which JSON readers round, so all output shows a smaller number in the same order (`Epochs.computeDisplayedEpoch`).

**Fix.** Nothing orders two revivals that share no message, so they [conflict](../conflicts.md), and an operator keeps one.

**Tests.** `RepeatedRevivalScenarioTest.revivalsThatShareNoMessageBothStop` and `RecoveryCommandsTest.keepsOneOfTwoConflictingRevivals`.
