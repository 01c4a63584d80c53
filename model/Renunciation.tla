---------------------------- MODULE Renunciation ----------------------------
(* The decision register of an attempt whose COMMIT has writes. A recovery   *)
(* abandons it without an answer from a record shard, if nobody can prove    *)
(* the COMMIT. LockBreak.tla checks what this module assumes of the records. *)
EXTENDS Epochs

CONSTANTS Ballots,  \* of recoveries; the coordinator has ballot 0
          Clients,  \* the coordinator and the waiters
          Event     \* what creates epoch 2: "handoff" or "revival"

VARIABLES rows, serving, learner,
          promises, proposals, accepts,  \* for each ballot of a recovery
          evidence,     \* the replicas that have sent each client, and the learner, an accept of ballot 0
          renounced,    \* the clients that have stopped counting
          records,      \* what a quorum of acknowledgements, or a refusal, has shown to anyone
          outcomes

ballotVariables == <<promises, proposals, accepts>>

(* recipients and isTracked are in memory. *)
EmptyRow == [promised |-> 0, ballot |-> -1, value |-> "none", recipients |-> {}, isTracked |-> FALSE]
ForgetRecipients(row) ==
  [row EXCEPT !.recipients = {}, !.isTracked = (Weakening = "ForgetRecipients" /\ @)]

Init ==
  /\ rows = [r \in Replicas |-> EmptyRow] /\ serving = ReplicasOf(1) /\ learner \in Owners
  /\ promises = [b \in Ballots |-> {}]
  /\ proposals = [b \in Ballots |-> "none"]
  /\ accepts = [b \in Ballots |-> {}]
  /\ evidence = [p \in Clients \cup {"learner"} |-> {}]
  /\ renounced = {} /\ outcomes = {}
  (* A break excludes a proof. After a revival of its shard, the write may be delivered too. *)
  /\ records \in {{"proven", "delivered"}, {"broken", "delivered"}}

---- (* Ballot 0 *)

(* The receipt was granted in epoch 1. *)
AcceptProposal(r) ==
  /\ rows[r].promised = 0
  /\ rows' = [rows EXCEPT ![r].ballot = 0, ![r].value = "commit",
                          ![r].isTracked = @ \/ (rows[r].ballot < 0 /\ r[1] = 1) \/ Weakening = "TrackLaterAccept"]
  /\ evidence' = [evidence EXCEPT !["learner"] = AddReply(@, r)]

SendAccept(r, client) ==
  /\ rows[r].ballot = 0
  /\ rows[r].promised = 0 \/ Weakening = "EvidenceAfterPromise"
  /\ rows' = [rows EXCEPT ![r].recipients = @ \cup {client}]
  /\ evidence' = [evidence EXCEPT ![client] = AddReply(@, r)]

Forget(r) == rows' = [rows EXCEPT ![r] = ForgetRecipients(@)] /\ UNCHANGED evidence

HasProof(p) == HasQuorum(evidence[p]) /\ "proven" \in records

ProveAsClient(client) ==
  /\ HasProof(client)
  /\ client \notin renounced \/ Weakening = "CountAfterRenunciation"
  /\ outcomes' = outcomes \cup {client}

ProveAsLearner ==
  /\ HasProof("learner")
  /\ \/ \E r \in serving : r[2] = learner /\ rows[r].promised = 0
     \/ Weakening = "LearnerCountsAfterPromise"
  /\ outcomes' = outcomes \cup {"learner"}

Renounce(client) == client \notin outcomes /\ renounced' = renounced \cup {client}

---- (* Recovery *)

IsRenouncedAt(row) ==
  row.ballot < 0 \/ (row.isTracked /\ (row.recipients \subseteq renounced \/ Weakening = "IgnoreClients"))

GetFinalValues(replies) ==
  LET highest == CHOOSE reply \in replies : \A other \in replies : reply.ballot >= other.ballot
      isRenounced ==
        /\ IF Weakening = "OnePromiseSuffices" THEN \E reply \in replies : reply.isRenounced
           ELSE \A reply \in replies : reply.isRenounced
        /\ (\E reply \in replies : reply.replica[2] = learner) \/ Weakening = "IgnoreLearner"
  IN CASE highest.value = "none" -> {"abandon"}
       [] highest.value = "commit" ->
            {"irrevocable"} \cup IF "broken" \in records \/ isRenounced THEN {"abandon"} ELSE {}
       [] OTHER -> {highest.value}

(* A learner with an outcome answers with that, unless a restart has ended its epoch. *)
Promise(r, b) ==
  /\ rows[r].promised <= b /\ ~(r = <<1, learner>> /\ "learner" \in outcomes)
  /\ rows' = [rows EXCEPT ![r].promised = b]
  /\ \/ UNCHANGED <<promises, proposals>>
     \/ /\ proposals[b] = "none" /\ \A reply \in promises[b] : reply.replica # r
        /\ LET replies == {reply \in promises[b] : reply.replica[1] = r[1]} \cup
                 {[replica |-> r, ballot |-> rows[r].ballot, value |-> rows[r].value,
                   isRenounced |-> IsRenouncedAt(rows[r])]}
           IN IF HasQuorum({reply.replica : reply \in replies})
              THEN /\ \E value \in GetFinalValues(replies) : proposals' = [proposals EXCEPT ![b] = value]
                   /\ promises' = [promises EXCEPT ![b] = {}]
              ELSE promises' = [promises EXCEPT ![b] = replies] /\ UNCHANGED proposals
  /\ UNCHANGED accepts

Accept(r, b) ==
  /\ proposals[b] # "none" /\ rows[r].promised <= b
  /\ rows' = [rows EXCEPT ![r] = [EmptyRow EXCEPT !.promised = b, !.ballot = b, !.value = proposals[b]]]
  /\ accepts' = [accepts EXCEPT ![b] = AddReply(@, r)]
  /\ UNCHANGED <<promises, proposals>>

ChosenValues == {proposals[b] : b \in {chosen \in Ballots : HasQuorum(accepts[chosen])}}

---- (* Epoch 2 *)

MergeRows(sources) ==
  LET highest == CHOOSE row \in sources : \A other \in sources : row.ballot >= other.ballot
  IN [highest EXCEPT !.promised = Max({row.promised : row \in sources}),
                     !.recipients = {}, !.isTracked = (Weakening = "TrackAcrossEpochs")]

(* A survivor that lacks the outcome's value is the known issue revival-half-applies. *)
HasOutcomeValue(row) ==
  /\ outcomes # {} => row.value # "none"
  /\ ChosenValues \subseteq {row.value}

StartEpoch ==
  IF Event = "handoff"
  THEN \E result \in GetHandoffResults(rows, serving, MergeRows, EmptyRow) :
         rows' = result.rows /\ serving' = result.serving
  ELSE /\ GetEpoch(serving) < MaxEpoch /\ serving' = ReplicasOf(2)
       /\ \E survivor \in serving :
            /\ rows[survivor].value # "none" /\ HasOutcomeValue(rows[survivor])
            /\ rows' = [r \in Replicas |-> IF r[1] = 2 THEN MergeRows({rows[survivor]}) ELSE EmptyRow]

(* A revived shard refuses the proposals of the lost chain, and its owners lose the old replies. *)
EndBallots ==
  IF Event = "handoff" THEN UNCHANGED ballotVariables
  ELSE /\ promises' = [b \in Ballots |-> {}]
       /\ proposals' = [b \in Ballots |-> IF HasQuorum(accepts[b]) THEN proposals[b] ELSE "none"]
       /\ accepts' = [b \in Ballots |-> IF HasQuorum(accepts[b]) THEN accepts[b] ELSE {}]

Next ==
  /\ \/ /\ \E r \in serving : AcceptProposal(r) \/ Forget(r) \/ \E c \in Clients : SendAccept(r, c)
        /\ UNCHANGED <<serving, ballotVariables, renounced, outcomes>>
     \/ /\ ProveAsLearner \/ \E c \in Clients : ProveAsClient(c)
        /\ UNCHANGED <<rows, serving, ballotVariables, evidence, renounced>>
     \/ /\ \E c \in Clients : Renounce(c)
        /\ UNCHANGED <<rows, serving, ballotVariables, evidence, outcomes>>
     \/ /\ \E r \in serving, b \in Ballots : Promise(r, b) \/ Accept(r, b)
        /\ UNCHANGED <<serving, evidence, renounced, outcomes>>
     \/ StartEpoch /\ EndBallots /\ UNCHANGED <<evidence, renounced, outcomes>>
  /\ UNCHANGED <<learner, records>>

----

OneOutcome == "abandon" \in ChosenValues => outcomes = {} /\ "irrevocable" \notin ChosenValues

(* Violated on purpose: a recovery abandons a COMMIT that a quorum has accepted, without a break. *)
AcceptedCommitIsFinal == ~(HasProof("learner") /\ "abandon" \in ChosenValues)
=============================================================================
