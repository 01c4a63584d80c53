# After a second restore, every command with a state directory failed

Found by an independent, model-run test of the recovery tools.

**Symptom.** One backup was restored and revived twice. Each command that had stored the first revival's route was `unavailable`.

**Cause.** The two revivals conflict, and a client left the cached one after 8 s of silence. A read stalls at the same time, and the next process started with the old route and no silence.

**Fix.** The client leaves it after 4 s, so the same call succeeds and stores the new route.

**Cost.** A client that hears of both revivals changes sides after a shorter outage. A process whose calls all time out within about 5 s still keeps the old route.

**Test.** `RestoredBackupScenarioTest#firstReadAfterSecondRestoreLeavesCachedRoute`.
