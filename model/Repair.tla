------------------------------- MODULE Repair -------------------------------
(* One write-once row that some active owners lack: an old outcome that a    *)
(* new owner has deferred, or a row lost to a damaged page.                  *)
EXTENDS Epochs

CONSTANT HasDamage

VARIABLES
  phase,     \* by replica: "joining", "deferred", "whole", "damaged" or "deleted"
  holders,   \* the replicas that store the row
  voters,
  epoch      \* the latest chosen epoch; the earlier ones are sealed

Init == /\ phase = [r \in Replicas |-> IF r[1] = 1 THEN "whole" ELSE "joining"]
        /\ holders = {} /\ voters = {} /\ epoch = 1

(* The whole replicas, and under one weakening also the deferred ones. *)
ListWhole(weakening) == {r \in Replicas : phase[r] = "whole" \/ (phase[r] = "deferred" /\ Weakening = weakening)}

ListQuorums(e, replicas) == {q \in Quorums : q \subseteq replicas \cap ReplicasOf(e)}

Answering == ListWhole("DeferredAnswers")

Vote(r) ==
  /\ r[1] = epoch /\ r \in Answering
  /\ holders' = holders \cup {r} /\ voters' = AddReply(voters, r)
  /\ UNCHANGED <<phase, epoch>>

ChooseSuccessor ==
  /\ epoch < MaxEpoch /\ ListQuorums(epoch, ListWhole("DeferredChoosesSuccessor")) # {}
  /\ epoch' = epoch + 1 /\ voters' = (IF HasQuorum(voters) THEN voters ELSE {})
  /\ UNCHANGED <<phase, holders>>

SetPhase(r, next, holds) ==
  /\ phase' = [phase EXCEPT ![r] = next]
  /\ holders' = IF holds THEN holders \cup {r} ELSE holders \ {r}
  /\ UNCHANGED <<voters, epoch>>

MergeFrom(r, sources) == SetPhase(r, "whole", (sources \cup {r}) \cap holders # {})

Defer(r) == phase[r] = "joining" /\ r[1] <= epoch /\ SetPhase(r, "deferred", FALSE)

Copy(r) ==
  LET sources == ListWhole("DeferredIsSource")
  IN /\ phase[r] \in {"joining", "deferred"} /\ r[1] <= epoch
     /\ \/ \E q \in ListQuorums(r[1] - 1, sources) : MergeFrom(r, q)
        \/ \E s \in sources \cap ReplicasOf(r[1]) : MergeFrom(r, {s})

Delete(r) ==
  /\ \/ r[1] + 2 <= epoch
     \/ ListQuorums(r[1] + 1, ListWhole("DeferredFreesPredecessor")) # {}
  /\ SetPhase(r, "deleted", FALSE)

(* Before its quorum is complete the row is a lock, and a store that loses one never resumes. *)
Damage(r) ==
  /\ HasDamage
  /\ r \notin holders \/ HasQuorum(voters) \/ Weakening = "RepairLostLock"
  /\ phase[r] = "whole" /\ SetPhase(r, "damaged", FALSE)

RepairDamage(r) ==
  LET sources == {s \in Replicas : phase[s] = "whole"} \cup (IF Weakening = "DamagedCountsItself" THEN {r} ELSE {})
  IN phase[r] = "damaged" /\ \E q \in ListQuorums(r[1], sources) : MergeFrom(r, q)

Next ==
  \/ ChooseSuccessor
  \/ \E r \in Replicas : Vote(r) \/ Defer(r) \/ Copy(r) \/ Delete(r) \/ Damage(r) \/ RepairDamage(r)

ReadFindsCommit == HasQuorum(voters) => \A q \in ListQuorums(epoch, Answering) : q \cap holders # {}

(* Only damage takes the row from a majority; no deletion does. *)
MajorityKeepsCopy == HasQuorum({r \in Replicas : phase[r] \in {"whole", "damaged"}})
=============================================================================
