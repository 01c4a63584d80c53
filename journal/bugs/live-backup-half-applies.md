# An adoption of copies from different times half applied commits

**Open in part.** Found by a model-run reading of the docs and the journal.

**How it showed.** The owners of one shard are copied before a transfer, and all other nodes after it. The adopted network has the credit without the debit, and nothing lists the transaction.

**Cause.** Each shard resumed from its own copies, and an adoption did not compare shards. No copy has the debit, and the value before the credit is [erased](../../docs/storage.md#erasure), so an adoption can only refuse to serve.

**Fix.** An adopted shard, unless it is the only one, stays closed until one node has compared all shards (`AdoptionCheck`). A commit has one timestamp in its receipt and its writes, so the comparison needs three rules:

- A receipt lists 16 bits of the position of each write. Some record with each prefix must be at least as late.
- Each of the latest 65,536 timestamps of records must be a committed receipt's. This finds a copy that lacks the receipt.
- So must the latest commit that any owner has applied for each of 1,024 ranges of receipts (`LatestCommits`). This finds such a copy after the commit's other keys have changed again.

If one fails, every shard stays closed, and the log and `status` name `quorate recover --invite FILE --open`.
`model/AdoptionCheck.tla` has these rules.

A revival before the comparison used to open its shard, and thereby all others. The revived shard now awaits the comparison too, which includes the commits before that revival.

| Option | Verdict |
|---|---|
| The revival's check of the first write | Built first. With a stale second key, the test's transfer still half applied. |
| Close only the stale shard | Rejected. A lost receipt does not tell which shard is stale. |
| Compare the times at which the shards last ran | Rejected. It closes every network whose nodes were stopped one after another under load. |
| Pass the latest commits on in each handoff | Rejected. It adds up to 8 KiB to each final delta, and spreads a fork's commits. The comparison asks every owner instead. |
| A second command after each adoption | Rejected. Embedded nodes have no operator, and consistent copies need none. |

**Cost.** Each stored commit and each `COMMIT` message has 2 more bytes for each write. An adopted network serves nothing until every shard has a quorum, one node has read the timestamp of every record and outcome,
and each shard has made one more handoff. That was not measured at full scale. A commit whose receipt was deleted early, because its ID was days old, can keep a quiet network closed in error.
An owner writes one more small value for each commit that it applies. After a revival, an ID that it has expired can also keep the network closed until `--open`.

**What is left.** The comparison still passes in these cases:

- A commit of an earlier release has kept its receipt, which lists no writes. Or it has lost the receipt, and each of its other keys has changed again.
  Those copies equal consistent ones in which the commit has not written to the earlier shard, so only closing every such adoption would find it.
- The same for a later commit, if each node that applied it has since set records aside, or owns no shard, or does not answer for 3 s.
- A shard is created empty, which opens all others. Its revival lists the commits to check.

**Tests.** `AdoptionCheckScenarioTest` and `CommitComparisonTest`, with six mutations. `findsCommitOfEarlierReleaseThatLacksWrite` is expected to fail.
