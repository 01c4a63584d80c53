# A watch was connected before it had the missed changes

**Found by** an independent, model-run test, on real processes.

**How it showed.** After an outage, about 400 of 500 watches reported `CONNECTED` with the old value, for up to 1.2 s.

**Cause.** An owner omits a commit from its reply to a subscription while the paced notice is queued, and the watch took that reply as proof of no change.
A search for the same mistake found two more: `Watch.getState` did not wait for the listener, and the TypeScript client reported a state as soon as it had parsed it.

**Fix.** Only a read ends an outage. `getState` and the TypeScript client wait for the delivery of that read's snapshot.

**Cost.** One read and one more subscription for each watch and outage, which the owners do not pace. Not measured.

**Test.** `WatchScenarioTest#deliversMissedCommitWhoseNoticeIsQueuedBeforeReconnection`, `ClientContractTest#watchIsConnectedOnlyAfterMissedChange` and `contract.test.ts`.

**A read that spans the outage.** A gateway sent `connected` after any snapshot, also one that it had read before the outage and that had waited for memory.
`WatchStream` now counts the changes that its watch reports, and sends a state only after a snapshot that includes all earlier ones. The test is `WatchStreamTest`.
