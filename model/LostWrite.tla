------------------------------ MODULE LostWrite ------------------------------
(* Guarded updates 1..Count of one key have committed, in timestamp order,   *)
(* and all receipts survive. The survivors of the key have folded a prefix,  *)
(* and have any kind of lock for the others. A revival checks each receipt.  *)
EXTENDS Naturals

CONSTANTS
  Count,
  Weakening  \* "None", or the name of the one rule to break

Commits == 1..Count

VARIABLES
  applied,  \* the updates in the record, whose timestamp is the highest of them
  lock,     \* of each update: "none", "read" or "write"
  outcome,  \* of each ID: "unchecked", "committed" or "expired"
  isOpen

Init ==
  /\ \E last \in 0..Count : applied = 1..last
  /\ lock \in [Commits -> {"none", "read", "write"}]
  /\ outcome = [commit \in Commits |-> "unchecked"] /\ isOpen = FALSE

HasWrite(commit) ==
  \/ \E later \in applied : later >= commit
  \/ lock[commit] = "write"
  \/ Weakening = "TrustReadLock" /\ lock[commit] = "read"
  \/ Weakening = "TrustLaterLock" /\ \E later \in commit..Count : lock[later] = "write"

Check(commit) ==
  /\ ~isOpen /\ outcome[commit] = "unchecked"
  /\ outcome' = [outcome EXCEPT ![commit] = IF HasWrite(commit) THEN "committed" ELSE "expired"]
  /\ UNCHANGED <<applied, lock, isOpen>>

Fold ==
  /\ isOpen \/ Weakening = "FoldWhileClosed"
  /\ applied' = applied \cup {commit \in Commits : lock[commit] = "write"}
  /\ lock' = [commit \in Commits |-> "none"]
  /\ UNCHANGED <<outcome, isOpen>>

Open ==
  /\ Weakening = "OpenUnchecked" \/ \A commit \in Commits : outcome[commit] # "unchecked"
  /\ isOpen' = TRUE /\ UNCHANGED <<applied, lock, outcome>>

Next == (\E commit \in Commits : Check(commit)) \/ Fold \/ Open

CommittedExactlyWithWrite ==
  isOpen => \A commit \in Commits : (outcome[commit] # "expired") <=> (commit \in applied \/ lock[commit] = "write")
=============================================================================
