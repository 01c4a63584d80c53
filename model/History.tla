------------------------------- MODULE History -------------------------------
(* A stale read of one key, which owners may answer from their history.      *)
(* Commit n writes version n at timestamp n. Snapshot has the locks and read *)
(* marks: here a quorum of votes makes a commit, and an owner holds a read   *)
(* while its own vote at or below the timestamp has no outcome.              *)
EXTENDS Integers, FiniteSets, TLC

CONSTANTS
  Owners,
  Updates,    \* the commits that are guarded updates; the others are exclusive writes
  CommitCount,
  ChecksStaleness,
  Weakening   \* "None", or the name of the one rule to break

Commits == 1..CommitCount
Symmetry == Permutations(Owners)
Max(set) == CHOOSE x \in set : \A y \in set : y <= x
Min(set) == CHOOSE x \in set : \A y \in set : y >= x
IsQuorum(owners) == 2 * Cardinality(owners) > Cardinality(Owners)

VARIABLES
  committedCount,
  votes,     \* by owner: the commits that it has voted for
  versions,  \* by owner: the versions in its history, of which the highest is its record
  updates,   \* by owner: the committed updates in its locks or its history
  cutoff,    \* the state at the start of the read, less the permitted staleness
  reader

vars == <<committedCount, votes, versions, updates, cutoff, reader>>

NoCutoff == [count |-> -1, latest |-> [o \in Owners |-> 0]]
IdleReader == [timestamp |-> -1, answered |-> {}, version |-> 0, updates |-> {}]

Init ==
  /\ committedCount = 0
  /\ votes = [o \in Owners |-> {}]
  /\ versions = [o \in Owners |-> {0}]
  /\ updates = [o \in Owners |-> {}]
  /\ cutoff = NoCutoff
  /\ reader = IdleReader

GetRecord(o) == Max(versions[o])

Commit ==
  /\ committedCount < CommitCount /\ (ChecksStaleness \/ cutoff # NoCutoff)
  /\ \E voters \in SUBSET Owners :
       /\ IsQuorum(voters)
       /\ \A o \in voters \cap reader.answered : committedCount + 1 > reader.timestamp
       /\ votes' = [o \in Owners |-> IF o \in voters THEN votes[o] \cup {committedCount + 1} ELSE votes[o]]
  /\ committedCount' = committedCount + 1
  /\ UNCHANGED <<versions, updates, cutoff, reader>>

(* From an outcome, or from the list of a fold. *)
LearnUpdate(o, n) ==
  /\ n \in Updates /\ n <= committedCount
  /\ updates' = [updates EXCEPT ![o] = @ \cup {n}]
  /\ UNCHANGED <<committedCount, votes, versions, cutoff, reader>>

(* From an outcome, a fold or a fetch. *)
Install(o, n) ==
  /\ n > GetRecord(o) /\ n <= committedCount
  /\ versions' = [versions EXCEPT ![o] = @ \cup {n}]
  /\ UNCHANGED <<committedCount, votes, updates, cutoff, reader>>

PassCutoff ==
  /\ cutoff = NoCutoff
  /\ cutoff' = [count |-> committedCount,
                latest |-> [o \in Owners |-> Max({GetRecord(o)} \cup
                              IF Weakening = "StalenessIgnoresLocks" THEN {} ELSE votes[o])]]
  /\ UNCHANGED <<committedCount, votes, versions, updates, reader>>

StartRead ==
  /\ cutoff # NoCutoff /\ reader = IdleReader
  /\ \E s \in 0..CommitCount : reader' = [reader EXCEPT !.timestamp = s]
  /\ UNCHANGED <<committedCount, votes, versions, updates, cutoff>>

(* The version that the updates in known make of base, as a reader or an owner folds them. *)
Fold(base, known) == base + Cardinality({n \in known : n > base /\ n <= reader.timestamp})

(* The gap rule: the owner knows every commit between two of its versions. *)
HasGap(known, base, next) ==
  /\ Cardinality({n \in known : n > base /\ n < next}) + 1 # next - base
  /\ Weakening # "HistoryIgnoresGap"

AddAnswer(o, version, known) ==
  reader' = [reader EXCEPT !.answered = @ \cup {o}, !.version = Max({@, version}), !.updates = @ \cup known]

(* The owner may have evicted any part of its history. *)
Answer(o) ==
  /\ reader # IdleReader /\ ~IsQuorum(reader.answered)
  /\ cutoff.latest[o] <= reader.timestamp
  /\ IF GetRecord(o) <= reader.timestamp
     THEN /\ {n \in votes[o] : n > GetRecord(o) /\ n <= reader.timestamp} \subseteq updates[o]
          /\ AddAnswer(o, GetRecord(o), updates[o])
     ELSE \E base, next \in versions[o], known \in SUBSET updates[o] :
            /\ base <= reader.timestamp /\ reader.timestamp < next
            /\ base = reader.timestamp \/ ~HasGap(known, base, next)
            /\ AddAnswer(o, Fold(base, known), {})
  /\ UNCHANGED <<committedCount, votes, versions, updates, cutoff>>

Next ==
  \/ Commit \/ PassCutoff \/ StartRead
  \/ \E o \in Owners : Answer(o) \/ \E n \in Commits : LearnUpdate(o, n) \/ Install(o, n)

Result == Fold(reader.version, reader.updates)

SnapshotIsExact == IsQuorum(reader.answered) => Result = Min({reader.timestamp, committedCount})

StalenessIsBounded == IsQuorum(reader.answered) => Result >= cutoff.count
=============================================================================
