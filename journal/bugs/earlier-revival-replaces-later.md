# earlier-revival-replaces-later

Open in part. **Found by** an independent, model-run test of the fixes to revival.

**How it showed.** `recover --invite` failed after its fences and was run again. Its survivors then failed, and the shard
was revived on another owner, which served commits. When the first survivors returned, the earlier revival won, and the
later commits were only in `set-aside/`.

**Cause.** Each attempt took the generation after the highest that it saw, so the earlier revival had generation 2 and
the later one generation 1. `Branches.isFork` compares [the times of revivals](two-revivals-share-epoch.md) only
within one generation.

**Fix.** A revival's generation is the number of seconds since 2025, or the one after the highest known if that is greater
(`Epochs.computeTimedRevivalEpoch`). Every rule that prefers the higher epoch thereby prefers the later revival. A revival
that knows of another outranks it whatever the clocks say. The check step still carries the planned epoch, so a plan that
predates another revival is refused.

The alternative compared times across generations. A lower epoch could then win, which every comparison of epochs would
have had to allow for.

**Cost.** The epochs of a revived shard take 9 bytes instead of 5. They exceed 2^53, which JSON readers round, so all
output shows a smaller number in the same order (`Epochs.computeDisplayedEpoch`). If two revivals do not know of each other
and a clock is wrong by more than the time between them, the earlier one still wins.

**Tests.** `RepeatedRevivalScenarioTest.earlierRevivalOfHigherGenerationSetsItsCommitsAside` and `EpochsTest`.
`laterRevivalWinsAlthoughClockOfEarlierOneWasAhead` is expected to fail: only clocks can order two revivals that share no
message.
