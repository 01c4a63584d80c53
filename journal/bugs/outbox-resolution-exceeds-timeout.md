# outbox-resolution-exceeds-timeout

Found by an independent, model-run review of the client.

**Symptom.** By the code, `resolveUnfinishedTransactions` took one timeout for each 256 IDs while only some
shards answered, up to 16. It was not reproduced on real nodes.

**Cause.** Each batch had its own timeout, and waited for its slowest ID.

**Fix.** `OutboxResolution` keeps 256 resolutions in flight under one deadline. The check for an import gets
half of the timeout.

**Cost.** IDs that the deadline cuts off are reported as unknown, and need another call. While 256 older
IDs have no quorum, later ones stay unknown.

**Tests.** `OutboxResolutionTest`.
