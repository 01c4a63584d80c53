# A client from before a restoration blocked the next resumption

Found by an independent, model-run test of the fixes to restart and deletion.

**Symptom.** A network was restored and adopted, and one gateway kept running. After the next full restart the shard
served nobody until that gateway was stopped. No log named the cause.

**Cause.** A client keeps its latest route, and each of its retries reports that epoch. A report defers a resumption,
and did not say which chain it came from.

**Fix.** A route marks the resumptions that follow an adoption, and a report names the time of the latest one. A role ignores a
report that lacks its own latest adoption. A deferral is logged.

**Failed attempt.** A store that had once been adopted ignored all reports if every owner answered. The shard still waited
if an owner was missing. And if all its owners were later rolled back in place, they served a fork although a client reported the real epoch.

**Cost.** 7 bytes in a route request of an adopted network. An adoption by an earlier release has no mark.

**Tests.** `RepeatedRestartScenarioTest`: `adoptedNetworkResumesAgainAlthoughClientReportsLaterEpoch`,
`adoptedNetworkResumesWithoutOneOwnerAlthoughClientReportsLaterEpoch` and
`adoptedOwnersThatAreRolledBackDoNotResumeWhileClientReportsLaterEpoch`.
