# An ID that only a cut-off owner knew settled after more than 30 s

Found by random seed 240143 at c6f1b572, which failed with `late_settlement`. No data was lost.

**Symptom.** A client reached one owner alone, released its attempt and was refused. That owner was replaced, and the partition healed.
With links of up to 300 ms, the ID had no stored outcome 30.6 s after the release.

**Cause.** Such an owner reported the ID 20 s after the release. The decision owners then waited at least 2 s before their abort, until the fix of
[running-call-with-older-id-aborted](running-call-with-older-id-aborted.md) raised that to 8 s. This left 2 s for a read, a recovery and the abort.

**First fix.** The report started after 14 s. Two cases still exceeded 30 s on links of 300 ms:

- The ID was dated 10 minutes ahead. Decision owners wait until an ID is 15 s old, and for at most 15 s.
- The only node that knew the ID crashed 10, 13 or 14 s after the release, and started 10 s later.

**Fix.** The report starts after 7 s. With the owners' 8 s, that is the 15 s for which a running call may be silent, so no shorter delay is safe.

**Cost.** A call that is still running 7 s after such a release costs one more query. Not measured.

**What is left.** No other node can know the ID while that node is down, so a longer outage delays the stored outcome. `resolveOutcome` aborts it at once.

**Test.** `ReleasedIdScenarioTest`, and its mutation.
