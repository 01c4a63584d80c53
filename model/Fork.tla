-------------------------------- MODULE Fork --------------------------------
(* Restored nodes that no probe reaches resume an earlier configuration, and *)
(* may hand off and then commit. The partition then heals. Each side is one  *)
(* party, and routes list all their resumptions. If both have resumed the    *)
(* last common epoch, Conflict takes over.                                   *)
EXTENDS Integers, FiniteSets

CONSTANTS
  MaxEpoch,
  Weakening   \* "None", or the name of the one rule to break

VARIABLES
  chain,      \* the chosen routes
  restored,   \* the restored nodes: phase, route, whether they resumed it, whether rows diverged
  clock,
  isMerged    \* whether the chosen chain has merged a commit of the fork

vars == <<chain, restored, clock, isMerged>>

Current == CHOOSE route \in chain : \A other \in chain : other.epoch <= route.epoch

GetSuccessor(route, isResumed) ==
  [epoch |-> route.epoch + 1,
   resumptions |-> route.resumptions \cup
     IF isResumed /\ Weakening # "OmitResumption" THEN {[epoch |-> route.epoch, time |-> clock]} ELSE {}]

GetUnshared(first, second) == {r \in first.resumptions \ second.resumptions : r.epoch < second.epoch}

IsFork(route, other) ==
  \E own \in GetUnshared(route, other) : \A rival \in GetUnshared(other, route) :
    own.epoch < rival.epoch \/ (own.epoch = rival.epoch /\ Weakening = "RivalResumptionIsFork")

IsConflict(route, other) == GetUnshared(route, other) # {} /\ ~IsFork(route, other) /\ ~IsFork(other, route)

Init ==
  /\ chain = {[epoch |-> 1, resumptions |-> {}]}
  /\ restored = [phase |-> "stopped", route |-> Current, isResumed |-> FALSE, hasDiverged |-> FALSE]
  /\ clock = 0 /\ isMerged = FALSE

HandOff ==
  /\ restored.phase = "stopped" /\ Current.epoch < MaxEpoch
  /\ \E isResumed \in BOOLEAN : chain' = chain \cup {GetSuccessor(Current, isResumed)}
  /\ clock' = clock + 1 /\ UNCHANGED <<restored, isMerged>>

ResumeImage ==
  /\ restored.phase = "stopped"
  /\ \E route \in chain \ {Current} :
       restored' = [restored EXCEPT !.phase = "active", !.route = route, !.isResumed = TRUE]
  /\ UNCHANGED <<chain, clock, isMerged>>

CommitInFork ==
  /\ restored.phase = "active" /\ (~restored.isResumed \/ Weakening = "ResumedRoleCommits")
  /\ restored' = [restored EXCEPT !.hasDiverged = TRUE]
  /\ UNCHANGED <<chain, clock, isMerged>>

HandOffInFork ==
  /\ restored.phase = "active" /\ restored.route.epoch <= MaxEpoch
  /\ restored' = [restored EXCEPT !.route = GetSuccessor(@, restored.isResumed), !.isResumed = FALSE]
  /\ clock' = clock + 1 /\ UNCHANGED <<chain, isMerged>>

RestartInFork ==
  /\ restored.phase = "active" /\ restored' = [restored EXCEPT !.isResumed = TRUE]
  /\ UNCHANGED <<chain, clock, isMerged>>

(* The restored nodes retire their role, and join the chosen chain with the rows that they keep. *)
Rejoin ==
  /\ restored.phase = "active" /\ ~IsConflict(restored.route, Current)
  /\ restored' = [restored EXCEPT !.phase = "rejoined"]
  /\ isMerged' = (restored.hasDiverged /\ ~IsFork(restored.route, Current))
  /\ UNCHANGED <<chain, clock>>

Next == HandOff \/ ResumeImage \/ CommitInFork \/ HandOffInFork \/ RestartInFork \/ Rejoin

ForkIsNeverMerged == ~isMerged

ChosenRouteIsNoFork == \A route \in chain, other \in chain \cup {restored.route} : ~IsFork(route, other)
=============================================================================
