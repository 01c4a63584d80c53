# A revived shard aborted an ID whose commit it knew (fixed)

Found by seed 7 of `RandomRevivalTest`. The only survivor had a chosen `COMMIT` in its register, but neither the proposal nor the receipt.
The revived shard wrote an aborted receipt for an ID that its client had seen committed.

**Cause.** An attempt that writes an aborted receipt also chooses `COMMIT`, so the register did not tell the ID's outcome.

| Option | Verdict |
|---|---|
| Take each chosen `COMMIT` for a commit of the ID | Reports aborted IDs as committed. |
| Expire each such ID | True, but discards a known outcome. Kept for decisions that earlier releases stored. |
| Put the whole receipt in the decision | Waiters get decisions, so a member could test guesses of another member's request against its fingerprint. |
| That, without the request's fingerprint | Chosen at first, at 2 bytes for each commit. The receipt then [matched any request](reused-id-reported-committed.md). |
| The whole receipt, which nodes filter for other members | Chosen. It adds 9 more bytes. |

Only a closed shard restores a receipt. Elsewhere a quorum has the original, which the owner fetches.

`RevivedOutcomeScenarioTest` filters messages by type, to give two survivors each pair of states with evidence of the commit.
The 8 of its 24 pairs that have no proposal and no receipt failed, and so did a delegated commit. `model/RevivedReceipt.tla` has the rule.

If the survivors have at most the receipt's read lock, which an abandoned attempt leaves too, the ID is [expired](postdated-id-passes-import.md).
