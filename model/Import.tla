------------------------------- MODULE Import -------------------------------
(* One foreign transaction ID at its decision owners, and the import of an   *)
(* export that holds its effects. The ID may be retried at any time. Either  *)
(* the retry or the import has to be refused.                                *)
EXTENDS Integers, FiniteSets, TLC

CONSTANTS
  Owners,
  Weakening  \* "None", or the name of the one rule to break

Symmetry == Permutations(Owners)
Quorums == {owners \in SUBSET Owners : 2 * Cardinality(owners) > Cardinality(Owners)}

VARIABLES
  isAdopted,  \* the network is an adopted generation, in which an import does not scan
  restricted, \* the owners that are active in the epoch with the import watermark
  sealed,     \* the owners that have stopped voting in its predecessor
  receipts,   \* by owner: "none", "locked" or "stored"
  grants,     \* the owners that have granted the retry's lock on the receipt
  decision,   \* of the retry: "none", "committed" or "abandoned"
  cleared,    \* the owners whose scan has found no foreign receipt
  isImported

vars == <<isAdopted, restricted, sealed, receipts, grants, decision, cleared, isImported>>

Init ==
  /\ isAdopted \in BOOLEAN
  /\ restricted = {} /\ sealed = {} /\ grants = {} /\ cleared = {}
  /\ receipts = [o \in Owners |-> "none"]
  /\ decision = "none" /\ isImported = FALSE

GrantLock(o) ==
  /\ ~isAdopted \/ Weakening = "AdoptedGenerationLocks"
  /\ o \notin sealed \/ (o \in restricted /\ Weakening = "NoRestriction")
  /\ receipts[o] = "none" /\ decision = "none"
  /\ receipts' = [receipts EXCEPT ![o] = "locked"] /\ grants' = grants \cup {o}
  /\ UNCHANGED <<isAdopted, restricted, sealed, decision, cleared, isImported>>

(* Recovery may choose a proposed commit in any later epoch. *)
Decide ==
  /\ decision = "none"
  /\ decision' \in IF grants \in Quorums THEN {"committed", "abandoned"} ELSE {"abandoned"}
  /\ UNCHANGED <<isAdopted, restricted, sealed, receipts, grants, cleared, isImported>>

(* A committed lock may end without its write once a quorum has stored that. *)
EndLock(o) ==
  /\ \/ decision = "committed" /\ receipts' = [receipts EXCEPT ![o] = "stored"]
     \/ /\ receipts[o] = "locked"
        /\ decision = "abandoned" \/ {other \in Owners : receipts[other] = "stored"} \in Quorums
        /\ receipts' = [receipts EXCEPT ![o] = "none"]
  /\ UNCHANGED <<isAdopted, restricted, sealed, grants, decision, cleared, isImported>>

Seal(o) ==
  /\ sealed' = sealed \cup {o}
  /\ UNCHANGED <<isAdopted, restricted, receipts, grants, decision, cleared, isImported>>

Activate(o) ==
  /\ o \in sealed \ restricted
  /\ \E sources \in Quorums :
       LET states == {receipts[source] : source \in sources \cup {o}}
           merged == IF "stored" \in states THEN "stored" ELSE IF "locked" \in states THEN "locked" ELSE "none"
       IN sources \subseteq sealed /\ receipts' = [receipts EXCEPT ![o] = merged]
  /\ restricted' = restricted \cup {o}
  /\ UNCHANGED <<isAdopted, sealed, grants, decision, cleared, isImported>>

Scan(o) ==
  /\ o \in restricted \/ Weakening = "ScanBeforeRestriction"
  /\ receipts[o] = "none" \/ (receipts[o] = "locked" /\ Weakening = "ScanIgnoresLocks")
  /\ cleared' = cleared \cup {o}
  /\ UNCHANGED <<isAdopted, restricted, sealed, receipts, grants, decision, isImported>>

WriteRecords ==
  /\ isAdopted \/ cleared \in Quorums \/ (cleared # {} /\ Weakening = "ScanOneOwner")
  /\ isImported' = TRUE
  /\ UNCHANGED <<isAdopted, restricted, sealed, receipts, grants, decision, cleared>>

Next ==
  \/ Decide \/ WriteRecords
  \/ \E o \in Owners : GrantLock(o) \/ EndLock(o) \/ Seal(o) \/ Activate(o) \/ Scan(o)

IdAppliesOnce == ~(isImported /\ decision = "committed")
=============================================================================
