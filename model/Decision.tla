------------------------------ MODULE Decision ------------------------------
(* The Paxos register of one attempt: the coordinator's proposal and its     *)
(* confirmation, release, recovery, unanimous abandonment, and a handoff     *)
(* that merges registers. The records are assumed to permit both commit      *)
(* timestamps. The other models rely on the result: one outcome.             *)
EXTENDS Epochs

CONSTANTS
  ConfirmationBallots,  \* the coordinator's ballots after its first, which is 0
  RecoveryBallots       \* the nodes' ballots; all nodes share the lowest one

None == "none"
Abandon == "abandon"
CommitAtT0 == "commit at t0"
CommitAtT1 == "commit at t1"   \* after a confirmation round

SharedBallot == CHOOSE b \in RecoveryBallots : \A c \in RecoveryBallots : b <= c

(* Every recovery ballot exceeds every ballot of the coordinator. *)
ClientBallots == IF Weakening = "ConfirmationAboveRecovery" THEN {Max(RecoveryBallots) + 1} ELSE ConfirmationBallots

VARIABLES
  registers,  \* the acceptor state of each replica
  serving,    \* the replicas that are active and not sealed
  coordinator,\* "locking", "proposed" or "released"
  promises,   \* phase 1 replies for ballots that have no proposal yet
  unaccepted, \* the replicas that have promised a recovery ballot with nothing accepted
  proposals,  \* every phase 2 request sent; each may arrive at any time, repeatedly
  accepts,    \* every phase 2 reply sent
  outcomes    \* every outcome that anybody has announced

vars == <<registers, serving, coordinator, promises, unaccepted, proposals, accepts, outcomes>>

AnyEpoch == MaxEpoch
NoProposal == [ballot |-> -1, value |-> None, epoch |-> AnyEpoch]
(* emptyEpoch is the highest epoch of a recovery promise with nothing accepted. *)
EmptyRegister == [promised |-> 0, accepted |-> NoProposal, acceptedEpoch |-> 0, emptyEpoch |-> 0, chosen |-> None]

GetHighest(candidates) == CHOOSE p \in candidates : \A q \in candidates : p.ballot >= q.ballot

Init ==
  /\ registers = [r \in Replicas |-> EmptyRegister]
  /\ serving = ReplicasOf(1)
  /\ coordinator = "locking"
  /\ promises = {} /\ unaccepted = {} /\ proposals = {} /\ accepts = {} /\ outcomes = {}

Release ==
  /\ coordinator = "locking" \/ Weakening = "ReleaseAfterProposal"
  /\ coordinator' = "released"
  /\ outcomes' = outcomes \cup {Abandon}
  /\ UNCHANGED <<registers, serving, promises, unaccepted, proposals, accepts>>

(* The first proposal needs no phase 1. Backups relay the same request. *)
ProposeFirst ==
  /\ coordinator = "locking" /\ coordinator' = "proposed"
  /\ proposals' = proposals \cup {[ballot |-> 0, value |-> CommitAtT0, epoch |-> AnyEpoch]}
  /\ UNCHANGED <<registers, serving, promises, unaccepted, accepts, outcomes>>

HasProposal(ballot) == \E p \in proposals : p.ballot = ballot

IsEmptyPromise(r, ballot) == ballot \in RecoveryBallots /\ registers[r].accepted = NoProposal

(* An owner may promise a recovery ballot unasked. *)
Promise(r, ballot) ==
  /\ registers[r].chosen = None
  /\ ballot >= registers[r].promised
  /\ ballot \in ClientBallots => coordinator = "proposed"
  /\ registers' = [registers EXCEPT ![r].promised = ballot,
                                    ![r].emptyEpoch = IF IsEmptyPromise(r, ballot) THEN r[1] ELSE @]
  /\ promises' = IF HasProposal(ballot) /\ Weakening # "SharedBallotAdopts" THEN promises
                 ELSE promises \cup {[replica |-> r, ballot |-> ballot, accepted |-> registers[r].accepted]}
  /\ unaccepted' = IF IsEmptyPromise(r, ballot) THEN unaccepted \cup {r} ELSE unaccepted
  /\ UNCHANGED <<serving, coordinator, proposals, accepts, outcomes>>

(* A ballot has one proposer, except the shared one, at which only ABANDON is proposed. *)
(* A recovery's proposal names the epoch of its promises.                              *)
ProposeAfterPhaseOne(ballot) ==
  \E q \in Quorums :
    LET replies == {p \in promises : p.ballot = ballot /\ p.replica \in q}
        highest == GetHighest({p.accepted : p \in replies})
        isRecovery == ballot \in RecoveryBallots
        ignoresAccepted == Weakening = IF isRecovery THEN "RecoveryIgnoresAccepted" ELSE "ConfirmationIgnoresAccepted"
    IN /\ {p.replica : p \in replies} = q
       /\ ballot = SharedBallot => highest = NoProposal \/ ignoresAccepted \/ Weakening = "SharedBallotAdopts"
       /\ proposals' = proposals \cup
            {[ballot |-> ballot,
              value |-> IF highest # NoProposal /\ ~ignoresAccepted THEN highest.value
                        ELSE IF isRecovery THEN Abandon ELSE CommitAtT1,
              epoch |-> IF isRecovery /\ Weakening # "RecoveryBallotCrossesEpochs" THEN GetEpoch(q) ELSE AnyEpoch]}
       /\ promises' = {p \in promises : p.ballot # ballot \/ Weakening = "SharedBallotAdopts"}
       /\ UNCHANGED <<registers, serving, coordinator, unaccepted, accepts, outcomes>>

(* With nothing accepted at any owner of one epoch, ABANDON needs no phase 2. *)
AbandonUnanimously ==
  /\ \/ \E epoch \in 1..MaxEpoch : ReplicasOf(epoch) \subseteq unaccepted
     \/ Weakening = "AbandonOnQuorumOfPromises" /\ HasQuorum(unaccepted)
  /\ outcomes' = outcomes \cup {Abandon}
  /\ UNCHANGED <<registers, serving, coordinator, promises, unaccepted, proposals, accepts>>

(* Whoever counts a quorum of replies announces the outcome. *)
Accept(r, proposal) ==
  /\ registers[r].chosen = None
  /\ proposal.epoch >= registers[r].emptyEpoch
  /\ \/ proposal.ballot >= registers[r].promised
     \/ Weakening = "AcceptBelowPromise" /\ registers[r].accepted = proposal
  /\ registers' = [registers EXCEPT ![r].accepted = proposal, ![r].acceptedEpoch = r[1],
                                    ![r].promised = Max({@, proposal.ballot})]
  /\ LET acceptors == {r} \cup {a.replica : a \in {b \in accepts : b.proposal = proposal}}
     IN outcomes' = IF HasQuorum(acceptors) THEN outcomes \cup {proposal.value} ELSE outcomes
  /\ accepts' = IF proposal.value \in outcomes' THEN {a \in accepts : a.proposal.value # proposal.value}
                ELSE accepts \cup {[replica |-> r, proposal |-> proposal]}
  /\ UNCHANGED <<serving, coordinator, promises, unaccepted, proposals>>

(* Stores the outcome, or the receipt, in place of the acceptor state. *)
LearnOutcome(r, value) ==
  /\ registers' = [registers EXCEPT ![r] =
       IF Weakening = "ForgetAbandoned" /\ value = Abandon THEN EmptyRegister
       ELSE [EmptyRegister EXCEPT !.chosen = value]]
  /\ UNCHANGED <<serving, coordinator, promises, unaccepted, proposals, accepts, outcomes>>

InferOutcome(proposal) ==
  /\ Weakening = "InferChosenFromStoredAccepts"
  /\ HasQuorum({r \in serving : registers[r].accepted = proposal})
  /\ outcomes' = outcomes \cup {proposal.value}
  /\ UNCHANGED <<registers, serving, coordinator, promises, unaccepted, proposals, accepts>>

MergeRegisters(sources) ==
  IF \E s \in sources : s.chosen # None THEN CHOOSE s \in sources : s.chosen # None
  ELSE LET emptyEpoch == Max({s.emptyEpoch : s \in sources})
           current == {s \in sources : s.acceptedEpoch >= emptyEpoch \/ Weakening = "MergeKeepsOutdatedAccept"}
           accepted == GetHighest({NoProposal} \cup {s.accepted : s \in current})
       IN [promised |-> IF Weakening = "MergeDropsPromise" THEN Max({0, accepted.ballot})
                        ELSE Max({s.promised : s \in sources}),
           accepted |-> accepted,
           acceptedEpoch |-> Max({0} \cup {s.acceptedEpoch : s \in {t \in current : t.accepted = accepted}}),
           emptyEpoch |-> emptyEpoch,
           chosen |-> None]

HandOff ==
  \E result \in GetHandoffResults(registers, serving, MergeRegisters, EmptyRegister) :
    /\ registers' = result.rows
    /\ serving' = result.serving
    /\ UNCHANGED <<coordinator, promises, unaccepted, proposals, accepts, outcomes>>

(* An owner of an earlier epoch returns with its disk. Doing so in mid-epoch saves a third epoch. *)
MergeOldRegister(r, old) ==
  /\ old[1] < r[1]
  /\ registers' = [registers EXCEPT ![r] = MergeRegisters({@, registers[old]})]
  /\ UNCHANGED <<serving, coordinator, promises, unaccepted, proposals, accepts, outcomes>>

Next ==
  \/ \E r, old \in serving : MergeOldRegister(r, old)
  \/ Release \/ ProposeFirst \/ AbandonUnanimously \/ HandOff
  \/ \E ballot \in ClientBallots \cup RecoveryBallots :
       ProposeAfterPhaseOne(ballot) \/ \E r \in serving : Promise(r, ballot)
  \/ \E proposal \in proposals : InferOutcome(proposal) \/ \E r \in serving : Accept(r, proposal)
  \/ \E r \in serving, value \in outcomes : LearnOutcome(r, value)

OneOutcome == Cardinality(outcomes) <= 1

(* An announced commit survives the loss of any minority of the current owners. *)
CommitIsDurable ==
  \A value \in outcomes \ {Abandon} :
    HasQuorum({r \in ReplicasOf(GetEpoch(serving)) :
                 value \in {registers[r].accepted.value, registers[r].chosen}})
=============================================================================
