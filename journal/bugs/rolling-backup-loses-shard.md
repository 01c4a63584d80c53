# rolling-backup-loses-shard

Found by an independent, model-run test of the operator's tools.

**Symptom.** Four idle nodes were stopped with SIGTERM, copied and restarted, one at a time. After the
restore and adoption of all four copies, `recover --invite` said that no copy was left. A minute later
the nodes deleted all 200 records, and set none aside.

**Cause.** Each node handed its shard off when it stopped, so each copy had the rows and only a retired
role. A later route counted as proof that its owners have the rows, although their stores had been
restored since. A revival merged only the rows of roles that were not retired.

**Fix.** `FormerCopies`: the rows of a retired role of an earlier incarnation stay until an owner of a
later epoch reports a quorum. That needs no detection of the restore, so it also covers volume snapshots
and successors that are lost. A node that leaves before sets the rows aside. The status reply lists
such copies, and a revival merges them. With `--create-empty` they alone do not count as copies. A
quitting node retains the shards that it hands off.

**Cost.** A restarted former owner asks the current owners for their status, every 5 s while the shard
has no quorum, and keeps the rows for that time. Not measured. The sources of such a revival set their
rows aside although they were merged, because a retired role has no fence.

**Tests.** `FormerOwnerScenarioTest`.
