------------------------------ MODULE Revival ------------------------------
(* One key of a shard that loses its majority and is revived, and one attempt *)
(* in flight on that key, whose decision record is in another shard. Only a   *)
(* stored proposal of an earlier release is accepted before its delivery.     *)
EXTENDS Integers, FiniteSets, TLC

CONSTANTS Owners,          \* the decision owners
          LostChainStops,  \* FALSE if the lost majority is only cut off
          Weakening

Symmetry == Permutations(Owners)
None == -1
Floor == 10
Quorums == {owners \in SUBSET Owners : 2 * Cardinality(owners) > Cardinality(Owners)}

VARIABLES lostVersion,  \* the key's version in the lost chain
          record,       \* the survivors' record; version 0 if they have no row
          lock,         \* the version that the attempt's write lock expects there, or None
          stage,        \* "lost", "taking" the lost chain's writes, "raising" or "open"
          barrier,      \* for each decision owner: "unasked", "waiting" or "clear"
          marked,       \* those that have answered the barrier in their current epoch
          handoff,      \* of the decision shard: "none", "chosen" or "active"
          knowsHandoff, \* the coordinator had that route when it asked for the read lock
          receipt,      \* the attempt's receipt lock at each of them: "none", "held" or "ended"
          readVersion,  \* the version that the lost chain has granted, or None
          accepted, promised, decision,
          delivery,     \* "none", "lost" with its majority, "taken" or "refused"
          writers       \* who has written the revived record

attemptVariables == <<receipt, readVersion, knowsHandoff, accepted, promised, decision>>
barrierVariables == <<barrier, marked, handoff>>
shardVariables == <<record, lock, stage, delivery, writers>>

Init ==
  /\ lostVersion \in 0..2
  /\ record \in [version : 0..lostVersion, writer : {"earlier"}]
  /\ lock = None /\ stage = "lost" /\ delivery = "none" /\ writers = {}
  /\ barrier = [owner \in Owners |-> "unasked"]
  /\ marked = {} /\ handoff = "none" /\ knowsHandoff = FALSE
  /\ receipt = [owner \in Owners |-> "none"]
  /\ readVersion = None /\ accepted = {} /\ promised = {} /\ decision = "none"

LostChainRuns == stage = "lost" \/ ~LostChainStops
HasFloor == stage \in {"raising", "open"} /\ Weakening # "OpenAtOnce"
Version == IF record.version = 0 /\ HasFloor /\ Weakening # "NoFloorWithoutRow"
           THEN Floor ELSE record.version
HasReceiptQuorum == {owner \in Owners : receipt[owner] # "none"} \in Quorums
HasProposed == readVersion # None /\ HasReceiptQuorum
IsAnnounced == decision = "abandon" \/ (decision = "commit" /\ delivery # "none")

---- (* The attempt *)

MayFollowBarrier(owner) ==
  \/ owner \in marked /\ Weakening # "GrantOmitsBarrier"
  \/ handoff = "active" /\ ~knowsHandoff /\ Weakening # "CountLaterEpoch"

(* After such a grant, the coordinator asks for its read lock again. *)
LockReceipt(owner) ==
  /\ receipt[owner] = "none" /\ owner \notin promised
  /\ receipt' = [receipt EXCEPT ![owner] = "held"]
  /\ readVersion' = IF ~HasReceiptQuorum /\ MayFollowBarrier(owner) THEN None ELSE readVersion
  /\ UNCHANGED <<accepted, promised, decision>>

LockRecord ==
  /\ readVersion = None /\ LostChainRuns
  /\ readVersion' = lostVersion /\ knowsHandoff' = (handoff # "none")
  /\ UNCHANGED <<receipt, accepted, promised, decision>>

(* A restart erases cached routes, so no owner rejects the proposal for its origin. *)
Accept(owner) ==
  /\ HasProposed /\ owner \notin promised /\ receipt[owner] # "ended"
  /\ accepted' = accepted \cup {owner}
  /\ receipt' = [receipt EXCEPT ![owner] = "held"]
  /\ decision' = IF accepted' \in Quorums THEN "commit" ELSE decision
  /\ UNCHANGED <<readVersion, promised>>

Recover(quorum) ==
  /\ decision = "none"
  /\ promised' = quorum
  /\ decision' = IF quorum \cap accepted = {} THEN "abandon" ELSE "commit"
  /\ UNCHANGED <<receipt, readVersion, accepted>>

EndReceiptLock(owner) ==
  /\ IsAnnounced /\ receipt[owner] = "held"
  /\ receipt' = [receipt EXCEPT ![owner] = "ended"]
  /\ UNCHANGED <<readVersion, accepted, promised, decision>>

---- (* The record's shard *)

WriteToLostChain ==
  /\ HasProposed /\ LostChainRuns /\ delivery = "none"
  /\ \/ delivery' = "lost" /\ UNCHANGED lock
     \/ stage = "lost" /\ delivery' = "taken" /\ lock' = readVersion
  /\ UNCHANGED <<record, stage, writers>>

WriteToRevivedShard ==
  /\ HasProposed /\ stage # "lost" /\ delivery = "none"
  /\ IF stage = "taking" \/ Weakening = "OpenAtOnce"
     THEN delivery' = "taken" /\ lock' = readVersion
     ELSE delivery' = "refused" /\ UNCHANGED lock
  /\ UNCHANGED <<record, stage, writers>>

EndWriteLock ==
  /\ lock # None /\ (IsAnnounced \/ lock < Version)
  /\ lock' = None
  /\ IF lock >= Version /\ decision = "commit"
     THEN record' = [version |-> lock + 1, writer |-> "attempt"] /\ writers' = writers \cup {"attempt"}
     ELSE UNCHANGED <<record, writers>>
  /\ UNCHANGED <<stage, delivery>>

Revive ==
  /\ stage = "lost"
  /\ stage' = IF Weakening = "OpenAtOnce" THEN "open" ELSE "taking"
  /\ UNCHANGED <<record, lock, delivery, writers>>

IsPastBarrier ==
  LET clear == {owner \in Owners : barrier[owner] = "clear"}
  IN IF Weakening = "AwaitOneOwner" THEN clear # {} ELSE clear \in Quorums

SetFloor ==
  /\ stage = "taking" /\ IsPastBarrier
  /\ stage' = "raising"
  /\ lock' = IF lock = None \/ Weakening = "KeepLockVersions" THEN lock ELSE Floor + lock
  /\ UNCHANGED <<record, delivery, writers>>

RaiseRecordAndOpen ==
  /\ stage = "raising"
  /\ stage' = "open"
  /\ record' = IF record.version \in 1..(Floor - 1) /\ Weakening # "KeepRecordVersions"
               THEN [record EXCEPT !.version = Floor + @] ELSE record
  /\ UNCHANGED <<lock, delivery, writers>>

CommitLater ==
  /\ stage = "open" /\ lock = None /\ "later" \notin writers
  /\ record' = [version |-> Version + 1, writer |-> "later"]
  /\ writers' = writers \cup {"later"}
  /\ UNCHANGED <<lock, stage, delivery>>

---- (* The operator *)

(* A quorum has accepted a chosen successor, and those owners no longer answer. *)
ListReceiptLocks(owner) ==
  /\ handoff # "chosen" \/ Weakening = "AnswerAfterSuccessor"
  /\ marked' = marked \cup {owner} /\ UNCHANGED handoff
  /\ stage = "taking" /\ barrier[owner] # "clear"
  /\ LET isListed == receipt[owner] = "held" /\ (Weakening = "AwaitAcceptsOnly" => owner \in accepted)
     IN barrier' = [barrier EXCEPT ![owner] = IF isListed THEN "waiting" ELSE "clear"]

AdvanceHandoff ==
  \/ handoff = "none" /\ handoff' = "chosen" /\ UNCHANGED <<barrier, marked>>
  \/ handoff = "chosen" /\ handoff' = "active" /\ marked' = {} /\ UNCHANGED barrier

Next ==
  /\ UNCHANGED lostVersion
  /\ \/ /\ \/ \E owner \in Owners : LockReceipt(owner) \/ Accept(owner) \/ EndReceiptLock(owner)
           \/ \E quorum \in Quorums : Recover(quorum)
        /\ UNCHANGED <<knowsHandoff, shardVariables, barrierVariables>>
     \/ LockRecord /\ UNCHANGED <<shardVariables, barrierVariables>>
     \/ /\ \/ WriteToLostChain \/ WriteToRevivedShard \/ EndWriteLock
           \/ Revive \/ SetFloor \/ RaiseRecordAndOpen \/ CommitLater
        /\ UNCHANGED <<attemptVariables, barrierVariables>>
     \/ /\ AdvanceHandoff \/ \E owner \in Owners : ListReceiptLocks(owner)
        /\ UNCHANGED <<attemptVariables, shardVariables>>

----

(* A COMMIT applies, unless only the lost majority has acknowledged its write. *)
CommitIsWhole ==
  decision = "commit" =>
    /\ delivery # "refused"
    /\ delivery = "taken" => lock # None \/ "attempt" \in writers

LaterCommitStays == "later" \in writers => record.writer = "later"

(* Clients may have seen the attempt's version in the lost chain. *)
VersionIsUnused == stage = "open" => Version > lostVersion + 1
=============================================================================
