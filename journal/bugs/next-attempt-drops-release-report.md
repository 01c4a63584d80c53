# An owner forgot an ID whose next attempt had ended its only lock

Found by random seed 423754 at a46d3d46, which failed with `late_settlement`. No data was lost.

**Symptom.** A client reached one owner alone, which granted its locks and restarted. The ID never got a stored outcome.

**Cause.** The release, which asks for a report, was lost in the restart. The next attempt's lock request names the abandoned attempt too, and
ended its locks without a report. The suspended role granted no new lock, so the node had nothing left to ask about.

**Fix.** An owner reports the ID if such a request ends its locks and gets none.

**Cost.** One read of the receipt if a request overtakes the release and has to queue. Not measured.

**Test.** `ReleasedIdScenarioTest.settlesIdWhoseNextAttemptEndsItsOnlyLock`, and its mutation.
