------------------------------- MODULE Listing -------------------------------
(* One page of a partition, and a transaction that deletes the key "old" and *)
(* inserts the key "new", of which no owner has a row. Requests arrive in    *)
(* any order, clocks show any time, and owners restart.                      *)
EXTENDS Integers, FiniteSets, TLC

CONSTANTS
  Owners,
  Weakening  \* "None", or the name of the one rule to break

Keys == {"old", "new"}
Timestamps == 1..2

Symmetry == Permutations(Owners)
Max(numbers) == CHOOSE n \in numbers : \A m \in numbers : n >= m
IsQuorum(owners) == 2 * Cardinality(owners) > Cardinality(Owners)

VARIABLES
  marks,           \* by owner: the read mark of the partition
  grants,          \* by owner and key: the lowest timestamp that its lock permits, or 0
  applied,         \* by owner: the keys on which it has applied the commit
  commitTimestamp, \* 0 until the transaction commits
  pageTimestamp,   \* 0 until the page starts
  followsCommit,   \* whether the page started after the commit
  replies          \* by owner: the empty set, or the set of its one reply

vars == <<marks, grants, applied, commitTimestamp, pageTimestamp, followsCommit, replies>>

Init ==
  /\ marks = [o \in Owners |-> 0]
  /\ grants = [o \in Owners |-> [k \in Keys |-> 0]]
  /\ applied = [o \in Owners |-> {}] /\ replies = applied
  /\ commitTimestamp = 0 /\ pageTimestamp = 0 /\ followsCommit = FALSE

GrantLock(o, k) ==
  /\ grants[o][k] = 0 /\ k \notin applied[o]
  /\ LET mark == IF Weakening = "MarkOnlyStoredKeys" /\ k = "new" THEN 0 ELSE marks[o]
     IN grants' = [grants EXCEPT ![o][k] = mark + 1]
  /\ UNCHANGED <<marks, applied, commitTimestamp, pageTimestamp, followsCommit, replies>>

(* A confirmation has told a quorum of each key the timestamp. *)
Commit(timestamp, quorums) ==
  /\ commitTimestamp = 0 /\ commitTimestamp' = timestamp
  /\ \A k \in Keys : IsQuorum(quorums[k]) /\ \A o \in quorums[k] : grants[o][k] \in 1..timestamp
  /\ grants' = [o \in Owners |-> [k \in Keys |-> IF o \in quorums[k] THEN timestamp ELSE grants[o][k]]]
  /\ UNCHANGED <<marks, applied, pageTimestamp, followsCommit, replies>>

ApplyCommit(o, k) ==
  /\ commitTimestamp # 0
  /\ applied' = [applied EXCEPT ![o] = @ \cup {k}]
  /\ grants' = [grants EXCEPT ![o][k] = 0]
  /\ UNCHANGED <<marks, commitTimestamp, pageTimestamp, followsCommit, replies>>

RestartOwner(o) ==
  /\ marks' = [marks EXCEPT ![o] = IF Weakening = "VolatileMark" THEN 0 ELSE @]
  /\ UNCHANGED <<grants, applied, commitTimestamp, pageTimestamp, followsCommit, replies>>

StartPage ==
  /\ pageTimestamp = 0 /\ pageTimestamp' \in Timestamps
  /\ followsCommit' = (commitTimestamp # 0)
  /\ UNCHANGED <<marks, grants, applied, commitTimestamp, replies>>

ListPresentKeys(appliedKeys) == ({"old"} \ appliedKeys) \cup ({"new"} \cap appliedKeys)

(* An owner with anything later sends no page. The repetition is a behavior with a higher timestamp. *)
AnswerPage(o) ==
  /\ pageTimestamp # 0 /\ replies[o] = {}
  /\ \/ Weakening = "IgnoreLaterRows"
     \/ /\ applied[o] # {} => commitTimestamp <= pageTimestamp
        /\ \A k \in Keys : grants[o][k] <= pageTimestamp
  /\ marks' = [marks EXCEPT ![o] = pageTimestamp]
  /\ replies' = [replies EXCEPT ![o] =
       {[present |-> ListPresentKeys(applied[o]),
         locked |-> {k \in Keys : grants[o][k] # 0 /\ (Weakening = "OmitLocksWithoutRow" => k = "old")}]}]
  /\ UNCHANGED <<grants, applied, commitTimestamp, pageTimestamp, followsCommit>>

Next ==
  \/ StartPage
  \/ \E timestamp \in 1..3, quorums \in [Keys -> SUBSET Owners] : Commit(timestamp, quorums)
  \/ \E o \in Owners : AnswerPage(o) \/ RestartOwner(o) \/ \E k \in Keys : GrantLock(o, k) \/ ApplyCommit(o, k)

Snapshot == ListPresentKeys(IF commitTimestamp <= pageTimestamp THEN Keys ELSE {})

(* A key that is locked, or on which the replies differ, is read alone at the timestamp; see Snapshot.tla. *)
ComputePage(owners) ==
  LET received == UNION {replies[o] : o \in owners}
      IsUnsettled(k) == \E a, b \in received : k \in a.locked \/ k \in a.present \ b.present
  IN {k \in Keys : IF IsUnsettled(k) THEN k \in Snapshot ELSE \E a \in received : k \in a.present}

Pages == {ComputePage(owners) : owners \in {q \in SUBSET Owners : IsQuorum(q) /\ \A o \in q : replies[o] # {}}}

PageIsSnapshot == commitTimestamp # 0 => Pages \subseteq {Snapshot}
PageIsFresh == followsCommit => Pages \subseteq {{"new"}}
=============================================================================
