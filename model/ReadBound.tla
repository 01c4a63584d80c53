----------------------------- MODULE ReadBound -----------------------------
(* What a transaction function sees when its attempt may be abandoned while  *)
(* it read-locks two keys. Rivals write both keys. Each key's quorum is one  *)
(* owner here; Queue.tla checks the quorums.                                 *)
EXTENDS Integers

CONSTANTS MaxTimestamp, Weakening

Keys == {"x", "y"}
Unread == -1

VARIABLES
  bound,      \* the read bound of the round that locks each key
  timestamp,  \* of the rivals' latest commit, which names the version of both keys
  readMarks,
  locked,     \* the keys on which the attempt holds a read lock
  reads,      \* the version that each grant carried
  abandoned,
  revealed    \* whether the function has got the reads

vars == <<bound, timestamp, readMarks, locked, reads, abandoned, revealed>>

Init ==
  /\ bound \in [Keys -> 1..MaxTimestamp]
  /\ timestamp = 0 /\ locked = {} /\ abandoned = FALSE /\ revealed = FALSE
  /\ readMarks = [k \in Keys |-> 0]
  /\ reads = [k \in Keys |-> Unread]

(* The owner may not know that the attempt is abandoned. *)
Grant(k) ==
  /\ reads[k] = Unread
  /\ reads' = [reads EXCEPT ![k] = timestamp]
  /\ locked' = locked \cup {k}
  /\ readMarks' = IF Weakening = "GrantLeavesNoReadMark" THEN readMarks ELSE [readMarks EXCEPT ![k] = bound[k]]
  /\ UNCHANGED <<bound, timestamp, abandoned, revealed>>

Abandon == abandoned' = TRUE /\ UNCHANGED <<bound, timestamp, readMarks, locked, reads, revealed>>

EndLock(k) ==
  /\ abandoned /\ locked' = locked \ {k}
  /\ UNCHANGED <<bound, timestamp, readMarks, reads, abandoned, revealed>>

CommitRival ==
  /\ locked = {}
  /\ timestamp' \in {t \in timestamp + 1..MaxTimestamp : \A k \in Keys : t > readMarks[k]}
  /\ UNCHANGED <<bound, readMarks, locked, reads, abandoned, revealed>>

(* Each version must be known to last until the newest one that was read. *)
Reveal ==
  /\ \A k \in Keys : reads[k] # Unread
  /\ (\A k, other \in Keys : reads[other] <= bound[k] \/ reads[other] <= reads[k])
       \/ Weakening = "RevealAboveBound"
  /\ revealed' = TRUE
  /\ UNCHANGED <<bound, timestamp, readMarks, locked, reads, abandoned>>

Next == Abandon \/ CommitRival \/ Reveal \/ \E k \in Keys : Grant(k) \/ EndLock(k)

ReadsAreAtomic == revealed => reads["x"] = reads["y"]
=============================================================================
