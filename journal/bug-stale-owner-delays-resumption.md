# One stale owner kept a current majority down for minutes

Found by an independent, model-run test of ownership and storage.

**Symptom.** One of three nodes missed the replacement of 40 MB of values. After a restart of all three with
`--bandwidth-limit 512K`, nothing committed for 237 s.

**Cause.** A resuming owner merges from every co-owner that answers, and a source sent each row whose digest differed, older
versions too.

**Fix.** The probes of such a merge list the requester's versions, and the source omits lower ones. A record of the maximum size is now
listed too. The wait itself is unchanged, because it protects against a rollback.

**Result.** The same run commits after 23 s (one run, on 4 shared cores). Both sides still read the rows that differ, so the time
grows with their size.

**Cost.** About 13 bytes for each listed record in the probes of a resumption or a revival.

**Test.** `ResumptionScenarioTest.currentOwnersDownloadNoObsoleteValue`.
