----------------------------- MODULE StagedVotes -----------------------------
(* Why a vote of round 2 cannot be staged. An owner either votes for the      *)
(* commit timestamp or first serves a snapshot above it. A recovery hears     *)
(* from one majority, in which it may find one owner of each kind.            *)
EXTENDS Epochs

VARIABLES rows,    \* by owner: "idle", "voted" or "read"
          fenced,  \* the owners that have answered the recovery, and give no further vote
          outcome  \* the recovery's: "none", "commit" or "abandon"

Init == rows = [o \in Owners |-> "idle"] /\ fenced = {} /\ outcome = "none"

GetOwners(state) == {o \in Owners : rows[o] = state}
HasMajority(owners) == \E q \in Majorities : q \subseteq owners

(* An owner with the vote holds the read until the outcome. *)
Answer(o, state) ==
  /\ rows[o] = "idle" /\ o \notin fenced
  /\ rows' = [rows EXCEPT ![o] = state]
  /\ UNCHANGED <<fenced, outcome>>

(* The sound rule needs the votes of all owners for a proof. The weakenings take those of a majority. *)
HasProof == IF Weakening = "None" THEN GetOwners("voted") = Owners ELSE HasMajority(GetOwners("voted"))

(* Without a read in the majority, the recovery can vote for the idle owners. Only the mixed case is in doubt. *)
Recover(q) ==
  LET answers == {rows[o] : o \in q}
      commits == "read" \notin answers \/ ("voted" \in answers /\ Weakening = "MajorityProofCommitsInDoubt")
  IN /\ outcome = "none" /\ fenced' = q
     /\ outcome' = IF commits THEN "commit" ELSE "abandon"
     /\ rows' = [o \in Owners |-> IF o \in q /\ commits /\ rows[o] = "idle" THEN "voted" ELSE rows[o]]

Next == (\E o \in Owners, state \in {"voted", "read"} : Answer(o, state)) \/ \E q \in Majorities : Recover(q)

OneOutcome == ~(HasProof /\ outcome = "abandon")

SnapshotIsExact == HasProof \/ outcome = "commit" => ~HasMajority(GetOwners("read"))
=============================================================================
