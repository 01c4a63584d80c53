-------------------------------- MODULE Feed --------------------------------
(* The change feed's cursor for one shard, and one put or add. Requests      *)
(* arrive in any order, clocks show any time, owners and the consumer        *)
(* restart, and the shard has one handoff or revival.                        *)
EXTENDS Integers, FiniteSets, TLC

CONSTANTS
  Owners,
  MaxTimestamp, \* the highest timestamp of a poll or a lock request
  Successor, \* "Handoff" or "Revival": what starts the second epoch
  Weakening  \* "None", or the name of the one rule to break

Timestamps == 1..MaxTimestamp

Symmetry == Permutations(Owners)
Max(numbers) == CHOOSE n \in numbers : \A m \in numbers : n >= m
Min(numbers) == CHOOSE n \in numbers : \A m \in numbers : n <= m
Quorums == {q \in SUBSET Owners : 2 * Cardinality(q) > Cardinality(Owners)}

VARIABLES
  epoch,
  marks,           \* by owner: the read mark of all keys
  rows,            \* by owner: "empty", "locked", "unfolded" or "applied"
  grants,          \* by owner: the lowest timestamp that its vote in this epoch permits, or 0
  earlierGrant,    \* the lowest timestamp that a quorum of the first epoch permits, or 0
  minTimestamp,    \* the timestamp in the lock request
  commitTimestamp, \* 0 until the transaction commits
  cursor,          \* the stored cursor: a timestamp, and the epoch of its quorum
  poll,            \* the replies so far: their owners, whether one lists the key, and their bound
  report           \* of the key, after its commit: "none", "buffered" or "flushed"

shard == <<epoch, marks, rows, grants, earlierGrant>>
transaction == <<minTimestamp, commitTimestamp>>
consumer == <<cursor, poll, report>>
EmptyPoll == [owners |-> {}, hasKey |-> FALSE, bound |-> 0]

Init ==
  /\ epoch = 1 /\ marks = [o \in Owners |-> 0] /\ rows = [o \in Owners |-> "empty"]
  /\ grants = marks /\ earlierGrant = 0
  /\ minTimestamp \in Timestamps /\ commitTimestamp = 0
  /\ cursor = [timestamp |-> 0, epoch |-> 1] /\ poll = EmptyPoll /\ report = "none"

GrantLock(o) ==
  /\ grants[o] = 0 /\ rows[o] \in {"empty", "locked"}
  /\ grants' = [grants EXCEPT ![o] = Max({minTimestamp, marks[o] + 1})]
  /\ rows' = [rows EXCEPT ![o] = "locked"]
  /\ UNCHANGED <<epoch, marks, earlierGrant, transaction, consumer>>

PermittedTimestamps ==
  {t \in 1..MaxTimestamp + 1 : earlierGrant \in 1..t \/ \E q \in Quorums : \A o \in q : grants[o] \in 1..t}

Commit ==
  /\ commitTimestamp = 0 /\ commitTimestamp' \in PermittedTimestamps
  /\ UNCHANGED <<shard, minTimestamp, consumer>>

(* A committed add stays a lock until it is folded, which may never happen. *)
LearnCommit(o) ==
  /\ commitTimestamp # 0
  /\ \E state \in {"applied"} \cup (IF rows[o] = "locked" THEN {"unfolded"} ELSE {}) :
       rows' = [rows EXCEPT ![o] = state]
  /\ UNCHANGED <<epoch, marks, grants, earlierGrant, transaction, consumer>>

RestartOwner(o) ==
  /\ marks' = [marks EXCEPT ![o] = IF Weakening = "VolatileMark" THEN 0 ELSE @]
  /\ UNCHANGED <<epoch, rows, grants, earlierGrant, transaction, consumer>>

MergeRows(owners) ==
  LET states == {rows[o] : o \in owners}
  IN IF "applied" \in states THEN "applied" ELSE IF "unfolded" \in states THEN "unfolded"
     ELSE IF "locked" \in states THEN "locked" ELSE "empty"

StartEpoch(sources, mark, grant) ==
  /\ epoch = 1 /\ epoch' = 2 /\ earlierGrant' = grant
  /\ rows' = [o \in Owners |-> MergeRows(sources)]
  /\ marks' = [o \in Owners |-> mark] /\ grants' = [o \in Owners |-> 0]
  /\ poll' = EmptyPoll \* A quorum replies in one epoch.
  /\ UNCHANGED <<minTimestamp, cursor>>

(* Each child of a split is such a successor. *)
HandOff(q) ==
  /\ Successor = "Handoff"
  /\ StartEpoch(q, IF Weakening = "HandoffDropsMark" THEN 0 ELSE Max({marks[o] : o \in q}),
                IF PermittedTimestamps = {} THEN 0 ELSE Min(PermittedTimestamps))
  /\ UNCHANGED <<commitTimestamp, report>>

(* A commit that the survivor lacks is lost, and another one may follow. *)
Revive(o) ==
  /\ Successor = "Revival" /\ StartEpoch({o}, marks[o], 0)
  /\ IF rows[o] = "empty" THEN commitTimestamp' = 0 /\ report' = "none"
     ELSE UNCHANGED <<commitTimestamp, report>>

NeedsReset == Successor = "Revival" /\ cursor.epoch < epoch /\ Weakening # "IgnoreOrigin"

AnswerPoll(o, s) ==
  LET lockTimestamp == IF Weakening = "BoundByGrant" THEN Max({minTimestamp, grants[o]}) ELSE minTimestamp
      bound == IF rows[o] = "locked" /\ Weakening # "IgnoreLocks" THEN Min({s, lockTimestamp - 1}) ELSE s
      bounds == {bound} \cup (IF poll.owners = {} THEN {} ELSE {poll.bound})
      listedStates == IF Weakening = "OmitUnfolded" THEN {"applied"} ELSE {"applied", "unfolded"}
  IN /\ o \notin poll.owners /\ poll.owners \notin Quorums
     /\ marks' = [marks EXCEPT ![o] = IF Weakening = "NoMark" THEN @ ELSE Max({@, s})]
     /\ poll' = [owners |-> poll.owners \cup {o},
                 hasKey |-> poll.hasKey \/ (rows[o] \in listedStates /\ commitTimestamp > cursor.timestamp),
                 bound |-> IF Weakening = "HighestBound" THEN Max(bounds) ELSE Min(bounds)]
     /\ UNCHANGED <<epoch, rows, grants, earlierGrant, transaction, cursor, report>>

FinishPoll ==
  /\ poll.owners \in Quorums \/ (Weakening = "OneOwner" /\ poll.owners # {})
  /\ cursor' = [timestamp |-> IF NeedsReset THEN 0 ELSE Max({cursor.timestamp, poll.bound}), epoch |-> epoch]
  /\ report' = IF report = "none" /\ poll.hasKey /\ ~NeedsReset
               THEN (IF Weakening = "StoreBeforeFlush" THEN "buffered" ELSE "flushed") ELSE report
  /\ poll' = EmptyPoll
  /\ UNCHANGED <<shard, transaction>>

RestartConsumer ==
  /\ poll' = EmptyPoll /\ report' = IF report = "buffered" THEN "none" ELSE report
  /\ UNCHANGED <<shard, transaction, cursor>>

Next ==
  \/ Commit \/ FinishPoll \/ RestartConsumer
  \/ \E q \in Quorums : HandOff(q)
  \/ \E o \in Owners :
       GrantLock(o) \/ LearnCommit(o) \/ RestartOwner(o) \/ Revive(o) \/ \E s \in Timestamps : AnswerPoll(o, s)

(* A snapshot that starts after the report has the commit; see Snapshot.tla. *)
CursorSkipsNoCommit == commitTimestamp \in 1..cursor.timestamp /\ ~NeedsReset => report # "none"
=============================================================================
