# One stale owner kept a current majority down for minutes

Found by an independent, model-run test of ownership and storage.

**Symptom.** One of three nodes missed the replacement of 40 MB of values. After a restart of all three with
`--bandwidth-limit 512K`, nothing committed for 237 s.

**Cause.** A resuming owner merges from every co-owner that answers, and a source sent each row whose digest differed, older
versions too.

**Fix.** The probes of such a merge list the requester's versions, and the source omits lower ones. A record of the maximum size is now
listed too. The wait itself is unchanged, because it protects against a rollback.

That was enough under the bandwidth limit, but with delays of 50 to 300 ms and 2% loss the outage still took 157 s. The closing
delta had every row that the stale owner had merged meanwhile, so the current owners downloaded their own values. A merge now
fetches the locks and registers first and the records afterwards, which needs no delta. While its pages come back empty, it keeps 16 in flight
instead of 4.

**Result.** The shard commits 9 s after the restart with the bandwidth limit, and 13 s with the delays (one run each).
Both sides still read the rows that differ, so the time grows with their size.

**Cost.** Two round trips instead of one beside the pages, and about 13 bytes for each listed record in the probes.

**Tests.** `ResumptionScenarioTest`: `currentOwnersDownloadNoObsoleteValue` and `staleOwnerDoesNotSendBackValuesThatItMerges`.
