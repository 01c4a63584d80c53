---------------------------- MODULE RevivedAccept ----------------------------
(* One attempt's register chooses COMMIT or ABANDON. Its shard is then        *)
(* revived from any owners, who may have accepted COMMIT without an outcome.  *)
EXTENDS Integers, FiniteSets, TLC

CONSTANTS Owners, Weakening

Symmetry == Permutations(Owners)
Quorums == {owners \in SUBSET Owners : 2 * Cardinality(owners) > Cardinality(Owners)}

VARIABLES accepted, \* by each decision owner: "none", "commit", or "abandon" at a higher ballot
          chosen,   \* by the lost chain
          informed, \* the decision owners that have stored that outcome
          evidence, \* the outcome that the owners of the attempt's keys can still show
          record,   \* at the first informed owner of a key: "locked", "applied" or "overwritten"
          isRead,   \* whether a snapshot or a waiter has returned the attempt's write
          survivors, isRestored,
          result    \* of the revived shard

Init ==
  /\ accepted = [owner \in Owners |-> "none"] /\ chosen = "none" /\ informed = {}
  /\ evidence = "none" /\ survivors = {} /\ result = "none" /\ isRestored = FALSE
  /\ record = "locked" /\ isRead = FALSE

AcceptCommit(owner) ==
  /\ accepted[owner] = "none"
  /\ accepted' = [accepted EXCEPT ![owner] = "commit"]
  /\ chosen' = IF {other \in Owners : accepted'[other] = "commit"} \in Quorums THEN "commit" ELSE chosen
  /\ UNCHANGED <<informed, evidence>>

ChooseAbandon(quorum) ==
  /\ \A owner \in quorum : accepted[owner] = "none"
  /\ accepted' = [owner \in Owners |-> IF owner \in quorum THEN "abandon" ELSE accepted[owner]]
  /\ chosen' = "abandon" /\ UNCHANGED <<informed, evidence>>

(* Later commits and restarts erase the evidence. *)
AnnounceOutcome ==
  /\ chosen # "none" /\ informed' \in {informed \cup {owner} : owner \in Owners} \cup {informed}
  /\ evidence' \in {chosen, "none"} /\ UNCHANGED <<accepted, chosen>>

ApplyCommit == chosen = "commit" /\ record = "locked" /\ record' = "applied" /\ UNCHANGED isRead

OverwriteRecord == record = "applied" /\ record' = "overwritten" /\ UNCHANGED isRead

(* A reader can count the accepts before any owner of the key knows the outcome. *)
ReadCommit ==
  /\ chosen = "commit" /\ (record # "locked" \/ Weakening = "ReadCommitUnknownToOwners")
  /\ isRead' = TRUE /\ UNCHANGED record

(* The search before the merge reads the records and the applied commits of each reachable node. *)
IsFoundBySearch ==
  CASE Weakening = "InformedOwnerIsUnreachable" -> FALSE
    [] Weakening = "IgnoreAppliedCommits" -> record = "applied"
    [] OTHER -> record # "locked"

HasAcceptQuorum(owners) == {owner \in owners : accepted[owner] = "commit"} \in Quorums

(* An owner returns from a backup that precedes the attempt. *)
RestoreOwner(owner) ==
  /\ chosen # "none" /\ ~isRestored /\ isRestored' = TRUE
  /\ accepted' = [accepted EXCEPT ![owner] = "none"] /\ informed' = informed \ {owner}
  /\ UNCHANGED <<chosen, evidence, record, isRead, survivors, result>>

TrustsAccept(owners) ==
  CASE Weakening = "TrustMinorityAccept" -> TRUE
    [] Weakening = "DistrustMajorityAccept" -> FALSE
    [] Weakening = "TrustMergedMajority" -> owners \in Quorums
    [] OTHER -> HasAcceptQuorum(owners)

Revive(owners) ==
  LET values == {accepted[owner] : owner \in owners}
  IN /\ survivors' = owners /\ UNCHANGED <<accepted, chosen, informed, evidence, record, isRead, isRestored>>
     /\ result' = IF owners \cap informed # {} THEN chosen
                  ELSE IF IsFoundBySearch THEN "commit"
                  ELSE IF "abandon" \in values \/ "commit" \notin values THEN "abandon"
                  ELSE IF evidence # "none" /\ Weakening # "IgnoreEvidence" THEN evidence
                  ELSE IF TrustsAccept(owners) THEN "commit" ELSE "abandon"

Next ==
  /\ result = "none"
  /\ \/ \E owner \in Owners : RestoreOwner(owner)
     \/ /\ ~isRestored
        /\ (\E owner \in Owners : AcceptCommit(owner)) \/ (\E quorum \in Quorums : ChooseAbandon(quorum))
           \/ AnnounceOutcome
        /\ UNCHANGED <<record, isRead, survivors, result, isRestored>>
     \/ /\ ApplyCommit \/ OverwriteRecord \/ ReadCommit
        /\ UNCHANGED <<accepted, chosen, informed, evidence, survivors, result, isRestored>>
     \/ \E owners \in SUBSET Owners : Revive(owners)

AbandonStays == chosen = "abandon" => result # "commit"

ReadCommitStays == isRead => result # "abandon"

KnownCommitStays ==
  (chosen = "commit" /\ result = "abandon") =>
    /\ ~HasAcceptQuorum(survivors) /\ survivors \cap informed = {}
    /\ evidence = "none" \/ \A owner \in survivors : accepted[owner] = "none"
=============================================================================
