# long-attempt-aborts-id

**Found by** an independent, model-run test of the commit protocol, as a lead that a scenario then confirmed.

**How it showed.** With a timeout of 60 s, a function read records for 20 s and then paused for 5 s. It was refused as
`ABORTED`, with no fault and no rival.

**Cause.** Only a request for the receipt's lock restarted the 15 s, and an attempt sends that once. The timer had
expired behind the lock, so the owners aborted the ID as soon as the idle attempt released it.

**Fix.** A progress message restarts a running timer too. The 30 s run from the coordinator's last message, so the
bound is unchanged.

**Cost.** One timer update for each progress message. Not measured.

**Test.** `IdRenewalScenarioTest.commitsAfterAttemptThatOutlastsQuietPeriod`.
