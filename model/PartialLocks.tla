---------------------------- MODULE PartialLocks -----------------------------
(* A delegate has locked any subset of the keys of a member's request, which *)
(* has two reads and a guarded update. It may keep those locks during a      *)
(* snapshot, and lose them unnoticed. Each quorum is one owner.              *)
EXTENDS Integers, Sequences

CONSTANTS
  MaxRival,  \* how many transactions rivals commit
  Weakening  \* "None", or the name of the one rule to break

ReadKeys == {"busy", "large"}
Keys == ReadKeys \cup {"guarded"}
Records == [version : 0..MaxRival, value : 0..1]

VARIABLES
  history,      \* the records after each commit
  reads,        \* of the member. They may be from different times, or from a fork
  locked,       \* the record of each key that the delegate has locked
  holdsLocks,   \* FALSE after a recovery. No check of the delegate reads it
  result        \* "none", "committed", "guard", or "validated" for a refusal that confirms the reads

Current == history[Len(history)]
Match(records, keys) == \A key \in keys \cap ReadKeys : records[key] = reads[key]
BreaksGuard(records) == "guarded" \in DOMAIN records /\ records["guarded"].value = 0
PassesValidation == \A key \in DOMAIN locked : locked[key] = Current[key]

Init ==
  /\ \E value \in 0..1 : history = <<[key \in Keys |-> [version |-> 0, value |-> value]]>>
  /\ reads \in [ReadKeys -> Records]
  /\ locked = <<>> /\ holdsLocks = TRUE /\ result = "none"

CommitRival(keys) ==
  /\ Len(history) <= MaxRival /\ keys # {}
  /\ holdsLocks => keys \cap DOMAIN locked = {}
  /\ history' = Append(history, [key \in Keys |->
       IF key \in keys THEN [version |-> Current[key].version + 1, value |-> 1 - Current[key].value]
       ELSE Current[key]])
  /\ UNCHANGED <<locked, holdsLocks, result>>

LockKey(added) ==
  /\ added \notin DOMAIN locked
  /\ locked' = [key \in DOMAIN locked \cup {added} |-> IF key = added THEN Current[key] ELSE locked[key]]
  /\ UNCHANGED <<history, holdsLocks, result>>

LoseLocks == holdsLocks' = FALSE /\ UNCHANGED <<history, locked, result>>

(* A version from a fork may name another value, so a vote also checks the value's hash. *)
MayCommit ==
  /\ holdsLocks /\ ~BreaksGuard(Current)
  /\ Match(locked, DOMAIN locked) \/ (Weakening = "CompareOnlyCompleteLocks" /\ ~(ReadKeys \subseteq DOMAIN locked))
  /\ \A key \in ReadKeys \ DOMAIN locked :
       /\ reads[key].version = Current[key].version
       /\ reads[key].value = Current[key].value \/ (Weakening = "HashOnlyLockedReads" /\ DOMAIN locked # {})

HasValidatedReads(acceptsSubset) ==
  /\ ReadKeys \subseteq DOMAIN locked \/ (acceptsSubset /\ ReadKeys \cap DOMAIN locked # {})
  /\ Match(locked, DOMAIN locked) /\ PassesValidation

(* The snapshot also reads the keys whose locks the delegate keeps. *)
Snapshot ==
  [key \in Keys |-> IF key \in DOMAIN locked /\ Weakening = "SnapshotTrustsLocks" THEN locked[key] ELSE Current[key]]

MayReportGuard ==
  \/ BreaksGuard(locked) /\ HasValidatedReads(Weakening = "GuardFromPartialLocks")
  \/ BreaksGuard(Snapshot) /\ Match(Snapshot, ReadKeys)

ReportResult ==
  /\ \/ MayCommit /\ result' = "committed"
     \/ MayReportGuard /\ result' = "guard"
     \/ HasValidatedReads(Weakening = "ValidateOnlyLockedReads") /\ result' = "validated"
  /\ UNCHANGED <<history, locked, holdsLocks>>

Next ==
  /\ result = "none" /\ UNCHANGED reads
  /\ \/ LoseLocks \/ ReportResult
     \/ \E key \in Keys : LockKey(key)
     \/ \E keys \in SUBSET Keys : CommitRival(keys)

NoLostUpdate == result = "committed" => Match(Current, ReadKeys)

GuardWasBroken ==
  result = "guard" => \E index \in DOMAIN history : Match(history[index], ReadKeys) /\ BreaksGuard(history[index])

ValidatedReadsAreSnapshot ==
  result = "validated" => \E index \in DOMAIN history : Match(history[index], ReadKeys)
=============================================================================
