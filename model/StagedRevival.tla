---------------------------- MODULE StagedRevival ----------------------------
(* A staged attempt on two keys, and a revival of any of its three shards.    *)
(* Each shard is one state. A revived shard returns to any of its earlier     *)
(* states, which covers a survivor that lags and a quorum of restored stores. *)
(* An adoption does so for all shards, and keeps their generation.            *)
EXTENDS Integers, FiniteSets, TLC

CONSTANTS Keys,
          Adopts,         \* whether an adoption takes the place of the revival
          CountersPause,  \* whether a counter can use its proof after the revival
          Weakening       \* "None", or the name of the one rule to break

VARIABLES
  states,    \* by shard; see the actions
  history,   \* by shard: all its states so far
  hasProof,  \* STAGED and every write have had their quorums, and nobody has renounced
  revived,   \* the shards that the revival has replaced
  result     \* of the recovery after the revival: "none", "commit", "abandon" or "expire"

Decision == "decision"
Shards == Keys \cup {Decision}
Symmetry == Permutations(Keys)

Init ==
  /\ states = [s \in Shards |-> IF s = Decision THEN "empty" ELSE "locked"]
  /\ history = [s \in Shards |-> {states[s]}]
  /\ hasProof = FALSE /\ revived = {} /\ result = "none"

WasCommitted == hasProof \/ "commit" \in history[Decision]
WasAbandoned == "abandon" \in history[Decision]
HasQuorums == \A k \in Keys : states[k] \in {"prepared", "applied", "overwritten"}

ChangeState(s, sources, target) ==
  /\ states[s] \in sources
  /\ states' = [states EXCEPT ![s] = target]
  /\ history' = [history EXCEPT ![s] = @ \cup {target}]
  /\ UNCHANGED <<hasProof, revived, result>>

(* "written" is a write at a minority. "rival" and "overwritten" both show a later version by another writer. *)
ChangeKey(k) ==
  \/ ChangeState(k, {"locked"}, "written")
  \/ ChangeState(k, {"written"}, "prepared")
  \/ ChangeState(k, {"locked", "written"}, "broken")
  \/ WasCommitted /\ ChangeState(k, {"prepared"}, "applied")
  \/ ChangeState(k, {"applied"}, "overwritten")
  \/ (states[k] = "broken" \/ WasAbandoned) /\ ChangeState(k, {"locked", "written", "prepared", "broken"}, "rival")

(* Renunciation permits ABANDON even with all quorums. *)
ChangeDecision ==
  \/ ChangeState(Decision, {"empty"}, "staged")
  \/ HasQuorums /\ ChangeState(Decision, {"staged"}, "commit")
  \/ ~hasProof /\ ChangeState(Decision, {"empty", "staged"}, "abandon")

CountProof ==
  /\ states[Decision] = "staged" /\ HasQuorums /\ hasProof' = TRUE
  /\ UNCHANGED <<states, history, revived, result>>

Revive ==
  /\ revived' \in IF Adopts THEN {Shards} ELSE SUBSET Shards \ {{}}
  /\ states' \in {next \in [Shards -> UNION {history[s] : s \in Shards}] :
                    \A s \in Shards : IF s \in revived' THEN next[s] \in history[s] ELSE next[s] = states[s]}
  /\ UNCHANGED <<history, hasProof, result>>

(* A healthy key shows its break to a quorum. The survivors of a revived one may have missed it. *)
ShowsLaterVersion(k) ==
  /\ states[k] \in {"overwritten", "rival"}
  /\ k \in revived \/ "broken" \notin history[k]

ProvesCommit(k) ==
  \/ states[k] = "applied" /\ Weakening # "IgnoreAppliedCommit"
  \/ /\ ShowsLaterVersion(k) /\ Weakening # "IgnoreLaterVersion"
     /\ k \notin revived \/ Weakening = "LaterVersionOfRevivedKey"
     /\ Decision \notin revived \/ Weakening = "LaterVersionAfterLostDecision"

WritesProveCommit ==
  \/ Weakening = "QuorumsProveCommit" /\ \A k \in Keys : states[k] = "prepared"
  \/ Weakening = "SurvivorProvesCommit" /\ \A k \in Keys : states[k] = IF k \in revived THEN "written" ELSE "prepared"

Recover ==
  /\ result' = IF states[Decision] \in {"commit", "abandon"} THEN states[Decision]
               ELSE IF \E k \in Keys : ProvesCommit(k) THEN "commit"
               ELSE IF states[Decision] = "staged" /\ WritesProveCommit THEN "commit"
               ELSE IF Weakening = "AbandonWithoutExpiry" \/ \E k \in Keys \ revived : "broken" \in history[k]
               THEN "abandon" ELSE "expire"
  /\ UNCHANGED <<states, history, hasProof, revived>>

(* The shards open only if their copies half apply no commit; see AdoptionCheck.tla. *)
PassesComparison ==
  (states[Decision] = "commit" \/ \E k \in Keys : states[k] \in {"applied", "overwritten"}) => HasQuorums

(* The ordinary recovery, in which KEPT may complete one owner's write. Only a later version counts as lost. *)
RecoverAfterAdoption ==
  LET isLost == (\E k \in Keys : states[k] \in {"overwritten", "rival"}) /\ Weakening # "AdoptionTrustsLaterVersion"
  IN /\ PassesComparison
     /\ result' = IF states[Decision] \in {"commit", "abandon"} THEN states[Decision]
                  ELSE IF \E k \in Keys : states[k] = "applied" THEN "commit"
                  ELSE IF states[Decision] = "empty" \/ \E k \in Keys : states[k] \in {"locked", "broken"}
                  THEN "abandon"
                  ELSE IF isLost THEN "expire" ELSE "commit"
     /\ UNCHANGED <<states, history, hasProof, revived>>

ApplyLateProof(k) == CountersPause /\ hasProof /\ k \notin revived /\ ChangeState(k, {"prepared"}, "applied")

Next ==
  IF revived = {} THEN Revive \/ CountProof \/ ChangeDecision \/ \E k \in Keys : ChangeKey(k)
  ELSE \/ result = "none" /\ IF Adopts THEN RecoverAfterAdoption ELSE Recover
       \/ \E k \in Keys : ApplyLateProof(k)

----

(* The ID may have been refused. *)
AbandonStays == result = "commit" => ~WasAbandoned

NoLostUpdate == result = "commit" => \A k \in Keys : "rival" \notin history[k]

CommitIsWhole == result = "commit" => \A k \in Keys : states[k] \notin {"broken", "rival"}

(* The commit may have been reported. *)
LostCommitIsExpired == result = "abandon" => ~WasCommitted

VisibleCommitStays == result \in {"abandon", "expire"} => \A k \in Keys : states[k] # "applied"

(* A revived decision shard needs the nodes' lists of applied commits for this; see RevivedAccept.tla. *)
OverwrittenCommitStays ==
  result = "expire" /\ Decision \notin revived => \A k \in Keys \ revived : states[k] # "overwritten"
=============================================================================
