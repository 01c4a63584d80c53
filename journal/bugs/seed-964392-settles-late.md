# Seed 964392 left an ID without an outcome

**Open.** Found by new random seeds at 0a52c831.

**How it shows.** `simulate --seed 964392` fails with `late_settlement`. One of three owners has granted the lock of a receipt, and the ID has no outcome 31 s after the shard has regained its quorum.

**Cause.** Not traced. The ID is dated about 35 minutes ahead, and the owner that granted it had wrong clocks, so the others may refuse to abort it before its date.

**Test.** None but that seed, which reproduces only at its commit.
