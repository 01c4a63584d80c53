---------------------------- MODULE FloorCopies ----------------------------
(* The floor of Ordering.tla as copies in several shards, each with its own  *)
(* owners. One round raises the floor to a timestamp, and one checks that it *)
(* is below that timestamp. Their requests arrive in any order.              *)
EXTENDS Integers, FiniteSets, TLC

CONSTANTS
  Copies,
  Owners,    \* of each copy
  Weakening  \* "None", or the name of the one rule to break

Symmetry == Permutations(Copies) \cup Permutations(Owners)
IsMajority(part, whole) == 2 * Cardinality(part) > Cardinality(whole)

VARIABLES
  raised,       \* by copy: the owners whose floor has reached the timestamp
  lowReplies,   \* by copy: the owners that have told the check of a lower floor
  isRaiseEnded,
  checkStart    \* "none", or whether the check started "before" or "after" the raise ended

vars == <<raised, lowReplies, isRaiseEnded, checkStart>>

IsComplete(replies, weakening) ==
  LET copies == {c \in Copies : IsMajority(replies[c], Owners)}
  IN IsMajority(copies, Copies) \/ (copies # {} /\ Weakening = weakening)

Init ==
  /\ raised = [c \in Copies |-> {}] /\ lowReplies = raised
  /\ isRaiseEnded = FALSE /\ checkStart = "none"

RaiseOwner(c, o) ==
  /\ raised' = [raised EXCEPT ![c] = @ \cup {o}]
  /\ UNCHANGED <<lowReplies, isRaiseEnded, checkStart>>

EndRaise ==
  /\ IsComplete(raised, "RaiseOneCopy") /\ isRaiseEnded' = TRUE
  /\ UNCHANGED <<raised, lowReplies, checkStart>>

StartCheck ==
  /\ checkStart = "none" /\ checkStart' = IF isRaiseEnded THEN "after" ELSE "before"
  /\ UNCHANGED <<raised, lowReplies, isRaiseEnded>>

AnswerCheck(c, o) ==
  /\ checkStart # "none" /\ o \notin raised[c]
  /\ lowReplies' = [lowReplies EXCEPT ![c] = @ \cup {o}]
  /\ UNCHANGED <<raised, isRaiseEnded, checkStart>>

Next ==
  \/ EndRaise \/ StartCheck
  \/ \E c \in Copies, o \in Owners : RaiseOwner(c, o) \/ AnswerCheck(c, o)

(* A check that passes can therefore be ordered at its start, before the end of the raise. *)
LateCheckFails == checkStart = "after" => ~IsComplete(lowReplies, "CheckOneCopy")
=============================================================================
