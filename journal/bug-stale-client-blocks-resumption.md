# A client from before a restoration blocked the next resumption

Found by an independent, model-run test of the fixes to restart and deletion.

**Symptom.** A network was restored and adopted, and one gateway kept running. After the next full restart the shard
served nobody until that gateway was stopped. No log named the cause.

**Cause.** A client keeps its latest route, and each of its retries reports that epoch. A report defers a resumption.
An adopted store was exempt only until its first handoff.

**Fix.** A store that has been adopted ignores reports once all owners have answered and are merged. A deferral is logged.

**Cost.** If all owners of an earlier configuration of an adopted network are rolled back in place and cut off, a client's
report no longer keeps them from serving a fork to new clients.

**Still open.** With a silent owner, the others cannot tell a stale client from their own rollback, and they wait. So do
owners that joined after the adoption. Restarting the client ends the wait within 60 s.

**Tests.** `RepeatedRestartScenarioTest.adoptedNetworkResumesAgainAlthoughClientReportsLaterEpoch`.
`adoptedNetworkResumesWithoutOneOwnerAlthoughClientReportsLaterEpoch` is expected to fail.
