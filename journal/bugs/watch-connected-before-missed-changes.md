# A watch was connected before it had the missed changes

**Found by** an independent, model-run test, on real processes.

**How it showed.** After an outage, about 400 of 500 watches reported `CONNECTED` with the old value, for up to 1.2 s.

**Cause.** An owner omits a commit from its reply to a subscription while the paced notice is queued, and the watch took that reply as proof of no change.
A search for the same mistake found two more: `Watch.getState` did not wait for the listener, and the TypeScript client reported a state as soon as it had parsed it.

**Fix.** Only a read ends an outage. `getState` and the TypeScript client wait for the delivery of that read's snapshot.

**Cost.** One read and one more subscription for each watch and outage, which the owners do not pace. Not measured.

**Test.** `WatchScenarioTest#deliversMissedCommitWhoseNoticeIsQueuedBeforeReconnection`, `ClientContractTest#watchIsConnectedOnlyAfterMissedChange` and `contract.test.ts`.

**Lead.** By the code, a gateway's read of large values that spans a whole outage could still be followed by `connected` before the next read. It was not reproduced.
