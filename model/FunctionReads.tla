--------------------------- MODULE FunctionReads ---------------------------
(* What a function sees, and what its call reports, while its attempt may   *)
(* lose its locks unnoticed. Clocks are arbitrary, so the timer that adds   *)
(* validations is a free choice. Each key's quorum is one owner here;       *)
(* Queue.tla checks the quorums.                                            *)
EXTENDS Integers, FiniteSets, TLC

CONSTANTS Writers, LockModes, MaxTimestamp, Weakening

ReadKeys == {"x", "y"}
Keys == ReadKeys \cup {"z"}

VARIABLES
  locks,       \* each writer's keys, mode, and the read mark at its grants
  earlier,     \* the writers that had committed when each one began
  precedent,   \* those that had committed a conflicting lock when it committed
  timestamps,  \* of each committed writer, or 0
  readMarks,
  bounds,      \* the read bound on which the reader relies, or 0 before the grant
  reads,       \* the writers that each key's record includes
  abandoned,
  validation,  \* the keys of the latest validation, and those that have yet to answer
  execution,   \* the commits and the granted keys at the start of the latest execution
  revealed,    \* the keys that it has seen
  reported     \* whether a decline, an exception or a refusal has reached the caller

writerVars == <<locks, earlier, precedent, timestamps>>
grantVars == <<readMarks, bounds, reads>>
callVars == <<validation, execution, revealed, reported>>

NoValidation == [keys |-> {}, pending |-> {}]

Init ==
  /\ locks = [w \in Writers |-> [keys |-> {}, mode |-> "exclusive", mark |-> 0]]
  /\ earlier = [w \in Writers |-> {}] /\ precedent = [w \in Writers |-> {}]
  /\ timestamps = [w \in Writers |-> 0]
  /\ readMarks = [k \in Keys |-> 0] /\ bounds = [k \in ReadKeys |-> 0]
  /\ reads = [k \in ReadKeys |-> {}] /\ abandoned = FALSE
  /\ validation = NoValidation /\ execution = [commits |-> {}, keys |-> {}]
  /\ revealed = {} /\ reported = FALSE

Max(numbers) == CHOOSE n \in numbers \cup {0} : \A other \in numbers : other <= n
GetNewestTimestamp(writers) == Max({timestamps[w] : w \in writers})
Committed == {w \in Writers : timestamps[w] # 0}
GetWriters(k) == {w \in Writers : k \in locks[w].keys}
GrantedKeys == {k \in ReadKeys : bounds[k] # 0}
GetRivals(w) ==
  {r \in Committed : locks[r].keys \cap locks[w].keys # {} /\ "exclusive" \in {locks[r].mode, locks[w].mode}}

(* A read lock is stored behind the reader's; a shared lock waits for its end. *)
LockWriter(w, keys, mode) ==
  /\ locks[w].keys = {}
  /\ mode = "exclusive" \/ abandoned \/ keys \cap GrantedKeys = {}
  /\ locks' = [locks EXCEPT ![w] = [keys |-> keys, mode |-> mode, mark |-> Max({readMarks[k] : k \in keys})]]
  /\ earlier' = [earlier EXCEPT ![w] = Committed]
  /\ UNCHANGED <<precedent, timestamps, grantVars, abandoned, callVars>>

(* With "OneCoordinator", all writers share a commit floor. *)
CommitWriter(w, timestamp) ==
  /\ locks[w].keys # {} /\ w \notin Committed
  /\ abandoned \/ locks[w].keys \cap GrantedKeys = {}
  /\ timestamp > locks[w].mark \/ Weakening = "GrantLeavesNoReadMark"
  /\ timestamp > GetNewestTimestamp(GetRivals(w))
  /\ Weakening = "OneCoordinator" => timestamp > GetNewestTimestamp(earlier[w])
  /\ timestamps' = [timestamps EXCEPT ![w] = timestamp]
  /\ precedent' = [precedent EXCEPT ![w] = GetRivals(w)]
  /\ UNCHANGED <<locks, earlier, grantVars, abandoned, callVars>>

(* A grant counts once its predecessors have ended. A reader that folds *)
(* updates above its bound repeats the request with a higher one.       *)
GrantLock(k, bound) ==
  LET folded == {w \in GetWriters(k) : locks[w].mode = "shared" /\ Weakening # "FoldAboveBound"}
  IN /\ k \notin GrantedKeys /\ GetWriters(k) \subseteq Committed /\ ~reported
     /\ reads' = [reads EXCEPT ![k] = GetWriters(k)]
     /\ bounds' = [bounds EXCEPT ![k] = bound]
     /\ readMarks' = [readMarks EXCEPT ![k] = Max({bound, GetNewestTimestamp(folded)})]
     /\ UNCHANGED <<writerVars, abandoned, callVars>>

RaiseBound(k) ==
  /\ Weakening = "WaiterRaisesBound" /\ k \in GrantedKeys /\ ~abandoned
  /\ bounds' = [bounds EXCEPT ![k] = MaxTimestamp]
  /\ readMarks' = [readMarks EXCEPT ![k] = MaxTimestamp]
  /\ UNCHANGED <<writerVars, reads, abandoned, callVars>>

AbandonAttempt == abandoned' = TRUE /\ UNCHANGED <<writerVars, grantVars, callVars>>

GetMaxTimestamp(k) == Max({bounds[k], GetNewestTimestamp(reads[k])})

StartValidation ==
  /\ ~reported /\ validation' = [keys |-> GrantedKeys, pending |-> GrantedKeys]
  /\ UNCHANGED <<writerVars, grantVars, abandoned, execution, revealed, reported>>

(* Until its owner has applied it, a commit is only a write lock there. *)
ValidateKey(k) ==
  /\ GetNewestTimestamp(GetWriters(k)) <= GetMaxTimestamp(k) \/ Weakening = "ValidationOmitsWriteLocks"
  /\ validation' = [validation EXCEPT !.pending = @ \ {k}]
  /\ UNCHANGED <<writerVars, grantVars, abandoned, execution, revealed, reported>>

ValidatedKeys == IF validation.pending = {} THEN validation.keys ELSE {}
RecentKeys == {k \in GrantedKeys \ ValidatedKeys : reads[k] # {}}

RerunFunction ==
  /\ ~reported /\ execution.keys = {} /\ GrantedKeys # {}
  /\ execution' = [commits |-> Committed, keys |-> GrantedKeys]
  /\ validation' = NoValidation /\ revealed' = {}
  /\ UNCHANGED <<writerVars, grantVars, abandoned, reported>>

RevealRecords ==
  /\ execution.keys \subseteq ValidatedKeys \/ Weakening = "RerunWithoutValidation"
  /\ \/ \A k \in RecentKeys, other \in GrantedKeys : GetNewestTimestamp(reads[k]) <= GetMaxTimestamp(other)
     \/ Weakening = "RevealAboveBound"
  /\ ~reported /\ revealed' = GrantedKeys
  /\ UNCHANGED <<writerVars, grantVars, abandoned, validation, execution, reported>>

ReportResult ==
  /\ Cardinality(revealed) = 1 \/ revealed \cap RecentKeys = {} \/ Weakening = "ReportWithoutValidation"
  /\ revealed # {} /\ reported' = TRUE
  /\ UNCHANGED <<writerVars, grantVars, abandoned, validation, execution, revealed>>

Next ==
  \/ AbandonAttempt \/ StartValidation \/ RerunFunction \/ RevealRecords \/ ReportResult
  \/ \E k \in ReadKeys : ValidateKey(k) \/ RaiseBound(k) \/ \E b \in 1..MaxTimestamp - 1 : GrantLock(k, b)
  \/ \E w \in Writers :
       \/ \E keys \in SUBSET Keys \ {{}}, mode \in LockModes : LockWriter(w, keys, mode)
       \/ \E timestamp \in 1..MaxTimestamp : CommitWriter(w, timestamp)

Symmetry == Permutations(Writers)

Included == UNION {reads[k] : k \in revealed}
GetMissed(k) == (GetWriters(k) \cap Committed) \ reads[k]
Missed == UNION {GetMissed(k) : k \in revealed}

RECURSIVE ComputeClosure(_, _)
ComputeClosure(writers, followsRealTime) ==
  LET next == writers \cup UNION {precedent[w] \cup IF followsRealTime THEN earlier[w] ELSE {} : w \in writers}
  IN IF next = writers THEN writers ELSE ComputeClosure(next, followsRealTime)

(* Promise 2: no commit is seen in part, or without one that it depends on. *)
ReadsAreSnapshot == ComputeClosure(Included, FALSE) \cap Missed = {}

(* Updates apply in timestamp order, so any other set of them is no version. *)
ReadsAreVersions == \A k \in revealed : \A w \in GetMissed(k) : timestamps[w] > GetNewestTimestamp(reads[k])

ReadsAreFresh == execution.commits \cap Missed = {}

ReadsFollowRealTime == ComputeClosure(Included, TRUE) \cap Missed = {}

(* "DiscardedExecution" weakens nothing. It shows the anomaly that remains. *)
ResultFollowsRealTime ==
  reported \/ Weakening \in {"OneCoordinator", "DiscardedExecution"} => ReadsFollowRealTime
=============================================================================
