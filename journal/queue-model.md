# Modelling locking reads

## Problem

Locking reads let several attempts hold a lock on one key, and let `ABANDON` be proved without a
second Paxos phase. Both remove an argument that the earlier models relied on: one grant for each
version, and a quorum of accepts for each outcome.

## Options

| Option | Result |
|---|---|
| One key, with the outcome as one step (`Queue`), and a separate register (`Decision`) | Chosen. The two are composed by argument, like the other models |
| An abandoned attempt's locks end one by one, and grants stay stored after the proposal | 249,278 states and 123 s for two attempts with no handoff |
| They end at once, grants are forgotten at the proposal, and attempts are symmetric | 5,672 states. A remaining lock of an abandoned attempt only disables steps |
| A TLC `VIEW` to hide stored grants | TLC 2.18 failed when it wrote sets that the view had never evaluated |
| Three locking reads | Stopped unfinished after 2.5 million states with no violation. It remains only for the weakening `NewerVersionEndsReadLock`, which needs a third attempt |

## Findings

- **A confirmation needs its first phase even with honest clients.** Without it, the first proposal
  and the confirmation are both chosen, with different timestamps.
- **The first model missed a fault.** It passed with "recovery promises with nothing accepted from
  all owners of one epoch prove `ABANDON`", because its handoff never brought back a former owner's
  disk. The fault was found by reasoning about the code: that disk can hold an accept, which a later
  recovery adopts. `MergeOldRegister` adds the step, and `MergeKeepsOutdatedAccept` now fails.
- **Wrong guess: that the old weakenings would still fail at the old bounds.** `AcceptBelowPromise`
  and `InferChosenFromStoredAccepts` hold with one recovery ballot, and need a confirmation ballot.
  `AbandonOnQuorumOfPromises` needs a second recovery ballot, because the shared one never adopts.

Deadlock detection, the release after a silent shard, and the bounds on clients' timestamps concern
progress, and are left to the scenario tests.
