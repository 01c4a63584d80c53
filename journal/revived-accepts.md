# A revival commits a minority's accept only with evidence

**Problem.** The survivors of a decision shard have accepted a `COMMIT`, and have no outcome. They store the same bytes whether the lost majority
has chosen it, or has abandoned it and [refused the ID](bugs/refused-id-commits-after-revival.md).

**Decision.** The recovery asks the owners of the attempt's keys, and without evidence abandons the attempt. The ID is then expired, which is true in
both histories, and the command lists it with its keys. [The protocol](../docs/protocol/restart.md#revival) has the rule.

| Option | Result in `RevivedAccept.tla` |
|---|---|
| Adopt the accept, as before | Violates `AbandonStays` |
| Always abandon it | Violates `KnownCommitStays`: it half applies a commit that another shard has applied |
| Ask for evidence, and never trust an accept | Violates `KnownCommitStays`: the move of a stopped network loses a commit |
| Ask for evidence, and without any trust a merged majority | Built first. Violates `AbandonStays` once an owner is [restored](bugs/restored-copy-revives-refused-id.md) |
| The same, if a quorum of the merged stores has the accept | Holds. Chosen |

A register had no keys for its conditions, so it now stores them. A register of an earlier release is judged by its carried writes alone.

## Cost

- A commit that was reported is now lost if no survivor has stored its outcome and no record owner can show it. Before, an accept sufficed.
  If a record owner has applied it, and later commits and a restart or 4,096 further outcomes have erased the evidence, it is half applied. Both are listed.
- The first version lost the last commit before the loss in two existing tests: only the learner announced it, and an idle owner synced it up to 1 s later.
  The coordinator now announces a `COMMIT` to every decision owner before it reports it, and they sync it at once. That is up to 7 more messages for each commit,
  and one more sync on an idle node. The effect on latency was not measured.
- Doing the same for aborted receipts made three tests of settlement under loss and overload fail. A lost abort only becomes expired, so aborts stay as they were.

## Tests that changed

| Test | Change |
|---|---|
| `RevivedOutcomeScenarioTest#keepsCommit` | Its three pairs with only an accept moved to `expiresAndListsCommitThatSurvivorsHaveOnlyAccepted`. The other 21 assert the same as before |
| `RevivedOutcomeScenarioTest#keepsAbort` | An accepted abort alone is expired, because another attempt may have committed |
| `UnpromptedAbortScenarioTest#learnerAnnouncesAbortWhoseProposalItHasMissed` | It counted queries, and failed with 9 of 10 seeds before this change. It now asserts each announcement, and has a mutation |
| `BusyKeyScenarioTest#transfersCommitAmongSlowFunctionsOfReadOnlyMember` | It failed with 7 of 30 seeds before this change. In 5 it overlooked that the reader's commits raise the version. In 2 a transfer exceeded its 8 s; in the traced case it gave way to older functions, by design. It now has the default timeout and checks both balances. A new test with a mutation checks the limit of 1 s |
| `RandomRevivalTest` | A reported commit may end as expired if no survivor had its outcome at the loss. None of its writes may then apply |
| `LostBreakScenarioTest`, and the revivals of `LockBreakScenarioTest` | A second owner returns from an early backup, and the survivor has the registers of an earlier release. Otherwise the new rule would abandon each orphan before the lists of breaks are tested |
