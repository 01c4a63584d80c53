# A lock break survives a revival with any change that follows it

**Problem.** A majority [breaks](lock-breaks.md) the read lock of T, whose `COMMIT` is chosen but undelivered, and U commits on the version that T has read.
That majority is lost. If every survivor had missed the break, the closed shard took T's write, and both committed. T's value could even replace U's.
Comparing the writer of the next version (02acb592) missed U's lock, unfolded updates and all later versions. Before breaks, U could not commit until T had ended.

**Choice of 0.3.0,** [since replaced](#the-lists-are-gone). The rivals' changes and versions list the break. Without a break, a booking sends and stores nothing more.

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

## The lists are gone

With [conditional writes](conditional-writes.md), only a stored proposal of an earlier release can be accepted and then broken. Four bugs remained for those, with one cause:
a recovery took an accepted `COMMIT` for a commit unless something showed a break, and a revival or a fork can lose or invent that evidence.

The burden of proof is now reversed; see [the protocol](../docs/protocol/attempt-recovery.md#proposals-of-earlier-releases). Nothing reads a list any more, so the lists, the comparison of versions and `LostBreak.tla` are deleted.

| Option | Result |
|---|---|
| Refuse only a write that no survivor has | Not built. One survivor can have the write of a lock that the others have broken |
| Commit only if an owner knows the outcome | Not built. The move of a crashed network would lose a reported commit although no store is lost |
| That, or if each write has a quorum | Chosen. `LockBreak.revival` now has no lost update, and `TakeRevocableWrite` violates that. The model has one survivor, so it lacks the quorum of stores |
| Abandon such an attempt, and let its ID be aborted | Not built. Its commit may have been reported, so the ID has to expire |

**Cost.** A commit that an earlier release had in flight, whose outcome no survivor knows, is dropped and expired if a minority is all that is left of one of its shards. Before, most of those committed whole.
It applies in part if one key had applied it, has changed again, and its owners have restarted. A member's delegated ID then resolves as aborted, unless its own shard was revived. The list of the revival names the attempt.
Voted keys no longer need a second attempt after a break.

### Changed tests

| Test | Change |
|---|---|
| `RevivedWriteScenarioTest` (6), `RevivalScenarioTest#closedShardTakesWrites...`, `LockBreakScenarioTest#revivedShardTakesWriteDespiteUnchosenBreak` | Same assertions, with an irrevocable proposal. `expiresAndListsRevocableCommitWithoutEvidence` has the revocable one |
| `RevivedWriteScenarioTest#breakThatForkHasListed...` (2) | Unreachable without lists. `writeLockOfSurvivorsCommits` keeps the first one's assertions |
| `LostBreakScenarioTest#revivalKeepsRivalWhoseWrite...` (2) | Weaker: the rival has neither a write nor an outcome at a survivor, so it is now expired too |
| The rest of `LostBreakScenarioTest`, `LockBreakScenarioTest#revivedShardRefuses...` | Same records. They expect another counter, wait for no delivery, or read the registers in place of the lists |
| `ForkedLockScenarioTest` (3) | Stricter: an ID whose only write is refused was committed, and is now expired |
| `BrokenLocksTest`, `KeyGrantsTest#keepsBreak...`, 13 mutations | Left with their code |
| The weakenings `LaterBranchProves` and `OverturnIrrevocable` | They now fail with a fork, and no longer with a revival |
