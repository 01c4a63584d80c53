# Seed 910729 commits nothing for 30 s after its faults

**Open.** Found by 2,000 new random seeds at e081b48a.

**How it showed.** `simulate --seed 910729` at e081b48a commits nothing for 30 s after its faults have ended.

**Cause.** Its trace at e081b48a shows a sum of delays. The faults end at second 27.1.

| Second | Event |
|---|---|
| 19.7 to 25.5 | Of 7 owners, one is removed, one loses its disk, one finds its store corrupt, and one restarts |
| 38.4 | The first votes of epoch 6, from only three owners |
| 45.1 and 48.7 | The first votes of epochs 7 and 8, from four and seven owners |
| 47.4 | The check's first call ends as unknown |
| 58.5 | Its second call commits, after waiting behind the locks of the first |

Why the first epoch took 13 s is not known. The seed passes at 901e8598, which is no evidence of a fix, because a seed replays only at its own commit.

**Fix to try.** Find what the resumption waits for between seconds 25.5 and 38.4.

**Test.** None. A scenario at 41e12a85 had those four faults at those intervals, delays of 50 to 300 ms, and 12 functions a second on one key. On 40 seeds, the first commit came after 12 to 17 s.
