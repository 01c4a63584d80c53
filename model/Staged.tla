------------------------------- MODULE Staged -------------------------------
(* The register of a staged attempt: who may count its proof, the recovery of *)
(* STAGED, and renunciation, across handoffs and restarts. The keys give one  *)
(* answer (StagedWrite.tla). Empty promises are as in Decision.tla.           *)
EXTENDS Epochs

CONSTANTS Learner,  \* the owner index that round 2 names
          Ballots   \* of recoveries; each has one proposer, and exceeds RenouncingBallot

VARIABLES
  registers, serving,
  writes,       \* "acknowledged" by quorums, "kept" without such quorums, or "broken"
  coordinator,  \* "counting", or "renounced" before it had the proof
  stagedBy,     \* the replicas that have accepted STAGED
  recoveries,   \* by ballot
  renouncers,   \* the owner indexes whose running process has renounced
  announced     \* the outcomes that the decision owners have announced

RenouncingBallot == 1
None == "none"
EmptyRegister == [promised |-> 0, ballot |-> -1, accepted |-> None, chosen |-> None]
IdleRecovery == [value |-> None, accepts |-> {}]
OtherOwnerSymmetry == Permutations(Owners \ {Learner})

(* Whatever the keys and the coordinator do later, they may as well have done at the start. *)
Init ==
  /\ registers = [r \in Replicas |-> EmptyRegister]
  /\ serving = ReplicasOf(1)
  /\ writes \in {"acknowledged", "kept", "broken"}
  /\ coordinator \in IF writes = "acknowledged" THEN {"counting", "renounced"} ELSE {"renounced"}
  /\ stagedBy = {} /\ renouncers = {} /\ announced = {}
  /\ recoveries = [b \in Ballots |-> IdleRecovery]

IsOpen(r) == r \in serving /\ registers[r].chosen = None

(* A written receipt replaces the register with its promise, and so does the second watermark. *)
StoreOutcome(r, value) == registers' = [registers EXCEPT ![r] = [EmptyRegister EXCEPT !.chosen = value]]

---- (* Round 2 and its proof *)

AcceptStaged(r) ==
  /\ IsOpen(r) /\ registers[r].promised = 0
  /\ registers' = [registers EXCEPT ![r].ballot = 0, ![r].accepted = "staged"]
  /\ stagedBy' = AddReply(stagedBy, r)
  /\ UNCHANGED <<recoveries, renouncers, announced>>

(* Copies of the replies may arrive at any later time. *)
HasProof ==
  /\ stagedBy = Replicas \/ Weakening = "AcknowledgementsProveCommit"
  /\ writes = "acknowledged" \/ Weakening = "StagedProvesCommit"

(* Relays count like a coordinator, which never renounces after it has named one. *)
Outcomes ==
  announced \cup IF HasProof /\ (coordinator = "counting" \/ Weakening = "RenounceWithRelays") THEN {"commit"} ELSE {}

CountAsLearner(r) ==
  /\ HasProof /\ r[2] = Learner
  /\ registers[r].promised = 0 \/ Weakening = "LearnerCountsAfterPromise"
  /\ registers[r].chosen = None \/ Weakening = "LearnerCountsAfterReceipt"
  /\ StoreOutcome(r, "commit")
  /\ announced' = announced \cup {"commit"}
  /\ UNCHANGED <<stagedBy, recoveries, renouncers>>

(* The receipt was granted in epoch 1. *)
RenounceAsLearner(r) ==
  /\ coordinator = "renounced" \/ Weakening = "LearnerRenouncesAlone"
  /\ IsOpen(r) \/ Weakening = "RenounceWithOutcome"
  /\ r[2] = Learner \/ Weakening = "AnyOwnerRenounces"
  /\ r[1] = 1 \/ Weakening = "RenounceInLaterEpoch"
  /\ registers' = [registers EXCEPT ![r].promised = Max({@, RenouncingBallot})]
  /\ renouncers' = renouncers \cup {r[2]}
  /\ UNCHANGED <<stagedBy, recoveries, announced>>

---- (* Recovery *)

GetHighest(candidates) == CHOOSE register \in candidates : \A other \in candidates : register.ballot >= other.ballot

ListProposals(adopted) ==
  CASE adopted = None -> {"abandon"}
    [] adopted = "staged" ->
         (IF writes # "broken" \/ Weakening = "RecoveryCommitsStaged" THEN {"commit"} ELSE {})
           \cup IF writes = "broken" \/ renouncers # {} THEN {"abandon"}
                ELSE IF Weakening = "CoordinatorRenouncesAlone" /\ coordinator = "renounced" THEN {"abandon"} ELSE {}
    [] OTHER -> IF Weakening = "RenunciationReplacesCommit" /\ renouncers # {} THEN {"abandon"} ELSE {adopted}

(* Phase 1 in one step. A learner that renounces starts a new ballot. *)
Prepare(ballot, quorum) ==
  /\ recoveries[ballot] = IdleRecovery
  /\ \A r \in quorum : IsOpen(r) /\ registers[r].promised < ballot
  /\ registers' = [r \in Replicas |-> IF r \in quorum THEN [registers[r] EXCEPT !.promised = ballot] ELSE registers[r]]
  /\ \E value \in ListProposals(GetHighest({registers[r] : r \in quorum}).accepted) :
       recoveries' = [recoveries EXCEPT ![ballot].value = value]
  /\ UNCHANGED <<stagedBy, renouncers, announced>>

AcceptOutcome(r, ballot) ==
  LET value == recoveries[ballot].value
      accepts == AddReply(recoveries[ballot].accepts, r)
  IN /\ IsOpen(r) /\ value # None /\ registers[r].promised <= ballot /\ value \notin announced
     /\ registers' = [registers EXCEPT ![r].promised = ballot, ![r].ballot = ballot, ![r].accepted = value]
     /\ recoveries' = [recoveries EXCEPT ![ballot].accepts = accepts]
     /\ announced' = IF accepts = Replicas THEN announced \cup {value} ELSE announced
     /\ UNCHANGED <<stagedBy, renouncers>>

(* Any other owner that has the outcome only stops answering. *)
LearnOutcome(r) ==
  /\ IsOpen(r) /\ r[2] = Learner /\ \E value \in announced : StoreOutcome(r, value)
  /\ UNCHANGED <<stagedBy, recoveries, renouncers, announced>>

---- (* Epoch 2 *)

MergeRegisters(sources) ==
  IF \E s \in sources : s.chosen # None THEN CHOOSE s \in sources : s.chosen # None
  ELSE [GetHighest(sources) EXCEPT !.promised = Max({s.promised : s \in sources})]

(* The learner's process keeps its row, and serves one epoch at a time. *)
HandOff ==
  \E result \in GetHandoffResults(registers, serving, MergeRegisters, EmptyRegister) :
    /\ registers' = [result.rows EXCEPT ![<<2, Learner>>] = MergeRegisters({@, registers[<<1, Learner>>]}),
                                        ![<<1, Learner>>] = EmptyRegister]
    /\ serving' = result.serving \ {<<1, Learner>>}
    /\ UNCHANGED renouncers

(* R7: it serves again only in the next epoch, by a handoff or a resumption. It may have lost *)
(* its disk, or an outcome that it announced before the sync.                                 *)
RestartLearner ==
  /\ GetEpoch(serving) < MaxEpoch
  /\ registers' = [r \in Replicas |-> IF r[1] = 1 THEN EmptyRegister
                                      ELSE MergeRegisters({registers[<<1, o>>] : o \in Owners \ {Learner}})]
  /\ serving' = ReplicasOf(2)
  /\ renouncers' = renouncers \ {Learner}

Next ==
  /\ \/ (HandOff \/ RestartLearner) /\ UNCHANGED <<stagedBy, recoveries, announced>>
     \/ /\ \/ \E ballot \in Ballots, quorum \in Quorums : Prepare(ballot, quorum)
           \/ \E r \in serving :
                \/ AcceptStaged(r) \/ CountAsLearner(r) \/ RenounceAsLearner(r) \/ LearnOutcome(r)
                \/ \E ballot \in Ballots : AcceptOutcome(r, ballot)
        /\ UNCHANGED serving
  /\ UNCHANGED <<writes, coordinator>>

----

OneOutcome == Cardinality(Outcomes) <= 1

CommitHasAllWrites == "commit" \in Outcomes => writes # "broken"
=============================================================================
