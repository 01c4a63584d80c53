# A revival during an upgrade replaced the serving majority

**Found by** an independent, model-run test. **Fixed.**

**How it showed.** One of three nodes was upgraded, and its `status` said "no quorum". `recover --yes` revived the shard from it, while the two others served.
Their acknowledged commits were later set aside.

**Cause.** An owner counted as lost unless it sent a status reply. An owner of another wire version answers only with a notice of that version.

**Fix.** The command plans, merges and opens nothing if such a notice has arrived within the last minute.

**Cost.** Any old node that the command asks blocks it, also one that owns no part of the shard. Release 0.1.0 sends no notice, so its nodes still look lost.

**Test.** `RecoverDuringUpgradeTest`.
