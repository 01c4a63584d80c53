# A lock break survives a revival with any change that follows it

**Problem.** A majority [breaks](lock-breaks.md) the read lock of T, whose `COMMIT` is chosen but undelivered, and U commits on the version that T has read.
That majority is lost. If every survivor had missed the break, the closed shard took T's write, and both committed. T's value could even replace U's.
Comparing the writer of the next version (02acb592) missed U's lock, unfolded updates and all later versions. Before breaks, U could not commit until T had ended.

**Choice.** The rivals' changes and versions carry one number; see [the protocol](../docs/protocol.md#break-marks). Without a break, no message or row has it.

## Options

Only the last was built. The others are reasoned only.

| Option | Result |
|---|---|
| A closed shard refuses a write unless its record names that attempt | It abandons a reported commit. U can learn T's `COMMIT` by counting, and commit before any decision owner has that outcome. |
| Tell the decision shard before the barrier passes | Nobody is left who knows the break. Telling it earlier needs the quorum whose absence has caused the break. |
| A break waits for every owner, or for a handoff | A regional failure also takes owners of the record. Their replacement takes up to 11 s, or 2 minutes without a substitute. |
| Each version lists the broken attempts | The list grows with every orphan of an outage, and a limit would block a busy record. |
| One mark for all breaks of an outage | Chosen. Only a write in a proposal can have a chosen `COMMIT` and no quorum. After the first break no proposal carries one, so there is one version to exclude. |

A guarded update could have taken a read lock instead of a second attempt, but a busy counter would then commit in sequence for the whole outage.

A marked attempt carries no write on its other keys either. Otherwise two deliveries could each wait for the other's outcome.

A rival's version ends T's write lock at an owner that has no register. That owner and one whose grant precedes the break are a quorum that reports
nothing, so a mark is cleared only on grants that have it (`EarlyGrantClearsMark` in the model).

## Cost

It applies to a key from its break until the first exclusive write after the broken attempt's outcome.

- A transaction that has read the key takes half a round trip more. One that votes on it needs a second attempt, until that outcome.
- Its writes are not in the proposal, so a revival cannot deliver one that only lost owners had. Voted keys and large writes always had that limit.

## What remains

T still commits in three histories. Each has a twin without any break, which is a case of [`revival-half-applies`](bugs/revival-half-applies.md).

| History | Twin |
|---|---|
| The survivors of the key have no change of any rival. | The lost owners have acknowledged T's write, T is reported as committed, and U has not touched the key. The survivors and T's decision owners store the same bytes, so T must commit. U's write is one that only lost owners had, and any later transaction commits on the version that U has read. |
| T's decision shard is revived too, and only lost owners had its `ABANDON`. Two commits have followed that outcome. | A minority has accepted T's `COMMIT`, and the majority has abandoned T because its coordinator was silent. The survivors store the same bytes. |
| `--open` skips the barrier, and T's decision shard returns later. | T is undelivered, and U commits after the opening. T commits without its write in both. |

If the survivors have only a rival's unfolded update, T's timestamp is above it, and they lack an update that T has read, they cannot order the two. That also needs a write that only lost owners had.

## Checks

`BreakMark.tla` has one key, sequential rivals and one survivor. It has no handoff, no concurrent updates and no wait for an outcome; the tests cover those.
`BreakMarkScenarioTest` crosses six kinds of rival with three states of the survivor. `RandomRevivalTest` hides breaks from the survivors under load on up to 24 nodes.
