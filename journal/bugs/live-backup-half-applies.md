# An adoption of copies from different times half applied commits

**Open in part.** Found by a model-run reading of the docs and the journal.

**How it showed.** The owners of one shard are copied before a transfer, and all other nodes after it. The adopted network has the credit without the debit, and nothing lists the transaction.

**Cause.** Each shard resumed from its own copies, and an adoption did not compare shards. No copy has the debit, and the value before the credit is [erased](../../docs/storage.md#erasure), so an adoption can only refuse to serve.

**Fix.** An adopted shard, unless it is the only one, stays closed until one node has compared all shards (`AdoptionCheck`). A commit has one timestamp in its receipt and its writes, so the comparison needs two rules:

- A receipt lists 16 bits of the position of each write. Some record with each prefix must be at least as late.
- Each of the latest 65,536 timestamps of records must be a committed receipt's. This finds a copy that lacks the receipt.

If either fails, every shard stays closed, and the log and `status` name `quorate recover --invite FILE --open`.

| Option | Verdict |
|---|---|
| The revival's check of the first write | Built first. With a stale second key, the test's transfer still half applied. |
| Close only the stale shard | Rejected. A lost receipt does not tell which shard is stale. |
| Compare the times at which the shards last ran | Rejected. It closes every network whose nodes were stopped one after another under load. |
| A second command after each adoption | Rejected. Embedded nodes have no operator, and consistent copies need none. |

**Cost.** Each stored commit and each `COMMIT` message has 2 more bytes for each write. An adopted network serves nothing until every shard has a quorum, one node has read the timestamp of every record and outcome,
and each shard has made one more handoff. That was not measured at full scale. A commit whose receipt was deleted early, because its ID was days old, can keep a quiet network closed in error.

**What is left.** The comparison passes if each commit that a copy lacks has lost its receipt too, and each of its other keys has changed again. A receipt of an earlier release lists no writes, so only the second rule applies to it.
A [revival](../../docs/recovery.md#reviving-a-shard) of one adopted shard opens all others without a comparison; its list with `--since` has the commits to check.
Left to try: each shard stores the latest commit that it has shared with each other one.

**Tests.** `AdoptionCheckScenarioTest`, in which `lostTransferWhoseCreditHasChangedAgainKeepsShardsClosed` is expected to fail.
