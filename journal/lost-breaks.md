# A lock break survives a revival with any change that follows it

**Problem.** A majority [breaks](lock-breaks.md) the read lock of T, whose `COMMIT` is chosen but undelivered, and U commits on the version that T has read.
That majority is lost. If every survivor had missed the break, the closed shard took T's write, and both committed. T's value could even replace U's.
Comparing the writer of the next version (02acb592) missed U's lock, unfolded updates and all later versions. Before breaks, U could not commit until T had ended.

**Choice.** The rivals' changes and versions list the break; see [the protocol](../docs/protocol/attempt-recovery.md#breaking-a-read-lock). Without a break, a booking sends and stores nothing more.

## Options

The last two were built. The others are reasoned only.

| Option | Result |
|---|---|
| A closed shard refuses a write unless its record names that attempt | It abandons a reported commit. U can learn T's `COMMIT` by counting, and commit before any decision owner has that outcome. |
| Tell the decision shard before the barrier passes | Nobody is left who knows the break. Telling it earlier needs the quorum whose absence has caused the break. |
| A break waits for every owner, or for a handoff | A regional failure also takes owners of the record. Their replacement takes up to 11 s, or 2 minutes without a substitute. |
| One version number for all breaks of an outage, and no write in a proposal after it | Built, modelled and removed (3f58b551). Its size is constant, and its scenarios passed. But each rival's proposal became conditional, so a survivor that only clients reached did not accept it. On 16 real nodes the revival lost every such rival, and T committed. |
| Each change and version lists the unsettled breaks | Chosen. An entry is true whatever becomes of its rival, so a closed shard waits for nothing. |

The list was first rejected because it grows with every orphan of an outage. It does not if a key with 4 unsettled breaks goes back to the
[old order of locks](bugs/dead-shard-locks-healthy-records.md): an attempt whose decision shard is down then takes no lock on it.

A rival's version ends T's write lock at an owner that has no register. That owner and one whose grant precedes the break are a quorum that reports
nothing, so an entry is removed only on grants that have it (`EarlyGrantRemovesBreak` in the model).

On real nodes the lists still missed every voted rival: a survivor that holds T's read lock keeps it waiting, and stores nothing. It now notes the entry in T's lock,
also if it lacks the rival's large value.

Only a closed shard relies on a list, because one may come from a fork, or a member may forge it. That member could make a revival abandon an undelivered commit on a key that it may overwrite, as it could with a forged version.

## Cost

- An entry has about 35 bytes. It stays until the first exclusive write after its attempt's outcome.
- Until that outcome, a call that votes on the key needs a second attempt.
- With 4 unsettled breaks, a booking of the key takes three round trips. With 16, a further orphan that has its receipt blocks the key until its decision shard answers.
- A second read round has 3 more bytes.

## What remains

T still commits in three histories. Each has a twin without any break, which is a case of [`revival-half-applies`](bugs/revival-half-applies.md).

| History | Twin |
|---|---|
| The survivors of the key have no lock or version of any rival, and none that holds T's lock has received a rival's change. | The lost owners have acknowledged T's write, T is reported as committed, and U has not touched the key. The survivors and T's decision owners store the same bytes, so T must commit. U's write is one that only lost owners had, and any later transaction commits on the version that U has read. |
| T's decision shard is revived too, and only lost owners had its `ABANDON`. Two commits have followed that outcome. | A minority has accepted T's `COMMIT`, and the majority has abandoned T because its coordinator was silent. The survivors store the same bytes. |
| `--open` skips the barrier, and T's decision shard returns later. | T is undelivered, and U commits after the opening. T commits without its write in both. |

In the first history, U's proposal may still be undelivered too. Its recovery retransmits the write, so survivors that it can reach have the list before the revival.
If they cannot be reached until then, the closed shard takes whichever of the two writes arrives first. That case has no twin, because U's surviving proposal lists the break.
It is a separate bug, [`revival-prefers-broken-orphan`](bugs/revival-prefers-broken-orphan.md).

## Checks

`LostBreak.tla` has one key, one break and sequential rivals. It has no handoff, no concurrent updates and no limits.
`LostBreakScenarioTest` crosses six kinds of rival with four states of the survivor. `RandomRevivalTest` hides breaks from the survivors under load on up to 24 nodes.
Its first version passed without the lists too. With fewer orphans and more rivals, 6 of 12 seeds fail without them.
