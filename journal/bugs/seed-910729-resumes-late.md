# Seed 910729 commits nothing for 30 s after its faults

**Open.** Found by 2,000 new random seeds at e081b48a.

**How it showed.** `simulate --seed 910729` at e081b48a commits nothing for 30 s after its faults have ended.

**Cause.** Not diagnosed. The seed passes at 901e8598, which is no evidence of a fix, because a seed replays only at its own commit.

**Fix to try.** Trace the seed at e081b48a, and force its order in a scenario.

**Test.** None. No scenario is known.
