# The models of the staged commit

## Problem

The staged commit came with a prototype and one exhaustive search in Java: one attempt, 3 decision owners, one key with 3 owners and a rival,
in 1.7 to 35 million states. It had no handoff, fork, watermark or member, and TLC is far too slow for a model of that size in CI.

## The split

| Model | Has in full | Takes as given |
|---|---|---|
| [Staged](../model/Staged.tla) | The decision owners, the learner, renunciation | Each key gives one answer |
| [StagedWrite](../model/StagedWrite.tla) | One key's owners and its break register | The decision owners choose one outcome, and `STAGED` has its quorum |
| [StagedRevival](../model/StagedRevival.tla) | Two keys and the decision shard, each restored from any time | The results of both |

The two meet in one invariant, `OneAnswer`: a key is never both prepared and broken, unless `ABANDON` is chosen already. A second key
changes nothing there, because the keys share no state. It matters in a revival, where one key can be healthy and the other not.

The first `Staged` had two keys as steps, the coordinator's count as a step, empty promises, and an outcome at every owner. It took 78,000 states with one
ballot and 392,000 with two, and its weakenings needed up to 742,000. The keys' answer and the coordinator's choice are now part of the initial state, because
nothing is gained by delaying them. Empty promises treat `STAGED` like any value of ballot 0, which [Decision](../model/Decision.tla) covers. Two ballots now take 7,790 states.

## What the prototype got wrong

All of these were found by reading it against the rest of the code. TLC then produced the trace where a weakening is named.

| Rule of the prototype | Trace | Rule | Weakening |
|---|---|---|---|
| An owner that takes itself for the learner renounces | Round 1 has named another owner, which misses `STAGED`. It abandons what the learner of round 2 has announced. | The renunciation names the learner | `AnyOwnerRenounces` |
| The learner counts unless it has promised | The next attempt's receipt deletes the register with that promise, and late copies arrive. | It also has no stored outcome | `LearnerCountsAfterReceipt` |
| A member's receipt with another writer means `ABANDON` | The member forges its own receipt after its delegate has the proof. The credit is applied, and the debit abandoned. | Nobody breaks that lock, and the recovery delivers the receipt | `OtherWriterIsBroken`, `ReceiptIsNotDelivered` |
| The record's version is evidence | A floor raises the version of an absent key. | Reports and promises use the stored version | `ReportShowsFloor`, `PromiseShowsFloor` |
| One owner that lacks the lock's origin means a revival | An owner of the previous epoch answers, and a healthy commit expires. | An owner whose route may precede the origin does not answer | None |
| The filter of timestamps sees only `COMMIT` | A member stages a timestamp of 2^61, which the learner installs. | It sees `STAGED` too | None |
| A member may list its own receipt among the keys | The break register replaces the decision register, which has the same row and attempt. | Rejected | None |
| Merged stores with all quorums prove the commit | The stores are restored from just before a renunciation. | Only a known commit counts | `QuorumsProveCommit` |

## Answers

- **A merged write is a valid report,** although a merged lock is no vote (R6). A vote excludes rivals, which the read lock has done already. A report only says
  that the next promise will show the write, and the register that could contradict it merges in the same row.
- **The learner's epoch rule holds** across a handoff, a resumption and a restart with an empty disk. A restarted learner serves only in a later epoch (R7), in which it
  cannot renounce. If it has renounced and proposed, it merges a promise from the quorum of that ballot, and so does not count.
- **A later version proves the write** within a quorum of one epoch whose owners have no blocking break register. A chosen break has that register at a
  quorum, so the owners that lack it are too few. Predecessors, folds and imports all respect the read lock, which is argued and not modelled. A floor, a fork, an adoption and a revived key do not.
- **No `STAGED` that matters outlives the second watermark,** because the lock on its receipt holds that watermark back until the outcome (`WatermarkPassesStaged`).
  A slow recovery can then take a rival's version for the write, but Paxos rejects its proposal. A break register may not end earlier, even after `ABANDON` (`DeleteAfterAbandon`).
- **Two attempts of one ID** have separate registers, and the receipt's lock orders them as before. A second delegate is the rival on the member's receipt.
  Treating that receipt like a record is also sound, but only if writing it keeps its break register (`VersionDeletesRegister`).
- **A forged `STAGED` need not cost a break register.** A quorum with no granted lock, no register and no later version shows that the attempt never had its
  read lock. The mark of the grant has to survive merges (`MergeDropsGrant`).
- **A fork and a paused counter** break the guarantees; see [the traces](../model/README.md#limits-of-a-staged-commit). A fork looks like a resumption after a power cut,
  where the recovery has to break the lock, so no rule can tell them apart.

## Wrong guesses

- We took an adoption for a change of generation, which the revival's rules would cover, and left it out. It is a resumption of copies from different times, so a rival's version
  in a later copy committed half of an abandoned attempt. An independent, model-run test of the code found that. The model has it now (`AdoptionTrustsLaterVersion`),
  and also shows that an adoption can still commit an attempt that the original has abandoned.
- A healthy key's later version seemed to prove the commit in every revival. It does only if the decision shard is healthy too. Its lost owners may have chosen
  `ABANDON` with no break (`LaterVersionAfterLostDecision`).
- A member's receipt seemed able to pass the second watermark before its delegate's ID. Both IDs have the same time.

## Not modelled

A write installs the next version. One that skips versions is sound only if the version that ends its lock also counts as prepared, because a member may forge one in between.
Lock origins are abstracted to "fork" and "revived". Terms, splits, relays' addresses, timeouts, the limits on break registers and all progress are absent. Phase 1 of either register is one step.
[Voted keys](staged-voted-keys.md) have their own entry.
