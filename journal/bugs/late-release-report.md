# An ID that only a cut-off owner knew settled after more than 30 s

Found by random seed 240143 at c6f1b572, which failed with `late_settlement`. No data was lost.

**Symptom.** A client reached one owner alone, released its attempt and was refused. That owner was replaced, and the partition healed.
With links of up to 300 ms, the ID had no stored outcome 30.6 s after the release.

**Cause.** Such an owner reported the ID 20 s after the release. The decision owners then waited at least 2 s before their abort, until the fix of
[running-call-with-older-id-aborted](running-call-with-older-id-aborted.md) raised that to 8 s. This left 2 s for a read, a recovery and the abort.

**Fix.** The report starts after 14 s. The 8 s, which protect a running call, are unchanged.

**Cost.** The report now precedes the decision owners' own timer of 15 s, so an ID that they already know costs one more query. Not measured.

**Test.** `ReleasedIdScenarioTest`, and its mutation.
