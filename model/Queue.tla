------------------------------- MODULE Queue -------------------------------
(* One key's queue of locks: read locks with their predecessors, write locks *)
(* that are acknowledged or voted on, a shared lock, a snapshot reader, and  *)
(* a handoff. Each attempt has one outcome (Decision.tla). A value is the    *)
(* set of attempts that it includes, and its version is the size of the set. *)
EXTENDS Epochs

CONSTANTS
  ReadLocking,  \* attempts whose read takes the lock
  Voted,        \* attempts that write against an expected version
  Shared,       \* at most one guarded update; Guarded.tla has several
  MaxStart,     \* the highest t0, read bound and snapshot timestamp
  HasReader

Attempts == ReadLocking \cup Voted \cup Shared

QueueSymmetry == Symmetry \cup Permutations(ReadLocking)

VARIABLES
  rows,
  serving,   \* the replicas that are active and not sealed
  attempts,  \* the coordinators
  reader

vars == <<rows, serving, attempts, reader>>

GetNewest(values) == CHOOSE v \in values : \A w \in values : Cardinality(v) >= Cardinality(w)
IsNewer(v, w) == Cardinality(v) > Cardinality(w)

(* locks: every attempt with a lock; entries: those whose lock has the new value;       *)
(* granted: those with a grant in this epoch; order: <<predecessor, successor>> pairs.  *)
EmptyRow == [value |-> {}, locks |-> {}, entries |-> {}, granted |-> {}, order |-> {}, readMark |-> 0]
IdleReader == [timestamp |-> 0, startValue |-> {}, answered |-> {}, value |-> {}]

CreateAttempt(phase, t0) ==
  [phase |-> phase, t0 |-> t0, timestamp |-> 0, value |-> {}, grants |-> {}, stored |-> {}]

Init ==
  /\ rows = [r \in Replicas |-> EmptyRow]
  /\ serving = ReplicasOf(1)
  /\ \E t0 \in [Attempts -> 1..MaxStart] :
       attempts = [a \in Attempts |-> CreateAttempt("locking", t0[a])]
  /\ reader = IdleReader

Chosen == {a \in Attempts : attempts[a].phase = "chosen"}
Abandoned == {a \in Attempts : attempts[a].phase = "abandoned"}

(* A quorum of accepts is the whole proof of a commit. *)
Committed == Chosen

GetTimestamp(value) == Max({0} \cup {attempts[a].timestamp : a \in value})

RemoveLocks(row, ended) ==
  [row EXCEPT !.locks = @ \ ended, !.entries = @ \ ended, !.granted = @ \ ended,
              !.order = {pair \in @ : pair[1] \notin ended /\ pair[2] \notin ended}]

(* Merges equivalent states: a stored grant matters only until the proposal. *)
ForgetGrant(row, a) == [row EXCEPT !.granted = @ \ {a}, !.order = {pair \in @ : pair[2] # a}]

(* A request may arrive at any time, also after the commit. *)
SendGrant(a, r, row) ==
  /\ rows' = [rows EXCEPT ![r] = IF attempts[a].phase = "locking" THEN row ELSE ForgetGrant(row, a)]
  /\ attempts' = IF attempts[a].phase # "locking" THEN attempts
                 ELSE [attempts EXCEPT ![a].grants = {g \in @ : g.replica # r} \cup
                         {[replica |-> r, value |-> row.value, readMark |-> row.readMark,
                           predecessors |-> {p \in Attempts : <<p, a>> \in row.order}]}]
  /\ UNCHANGED <<serving, reader>>

GrantReadLock(a, r) ==
  LET row == rows[r]
      others == IF Weakening = "MergedLockHasNoPredecessors" /\ a \in row.locks THEN {}
                ELSE row.locks \ ({a} \cup IF Weakening = "PredecessorsOmitSharedLock" THEN Shared ELSE {})
  IN IF a \in row.granted THEN SendGrant(a, r, row)
     ELSE SendGrant(a, r, [row EXCEPT !.locks = @ \cup {a}, !.granted = @ \cup {a},
                                      !.order = @ \cup (others \X {a})])

Vote(a, r) ==
  /\ \/ a \in rows[r].granted
     \/ (IF Weakening = "VotePassesReadLock" THEN rows[r].entries ELSE rows[r].locks) \subseteq {a}
  /\ SendGrant(a, r, [rows[r] EXCEPT !.locks = @ \cup {a}, !.entries = @ \cup {a}, !.granted = @ \cup {a}])

(* A grant counts once the outcome of each of its predecessors is proved. *)
Propose(a) ==
  \E q \in Quorums :
    LET grants == {g \in attempts[a].grants : g.replica \in q}
        predecessors == UNION {g.predecessors : g \in grants}
        followed == IF Weakening = "ReadOmitsCommittedPredecessor" THEN {} ELSE predecessors \cap Committed
        base == GetNewest({g.value : g \in grants} \cup {attempts[p].value : p \in followed})
        marks == IF Weakening = "ProposalIgnoresReadMark" THEN {} ELSE {g.readMark + 1 : g \in grants}
        lowest == IF Weakening = "ProposalIgnoresVersionTimestamp" THEN 1 ELSE GetTimestamp(base) + 1
    IN /\ {g.replica : g \in grants} = q
       /\ predecessors \subseteq Committed \cup Abandoned \/ Weakening = "GrantCountsBeforeOutcome"
       /\ a \in Voted => \A g \in grants : g.value = base
       /\ attempts' = [attempts EXCEPT ![a] =
            [@ EXCEPT !.phase = "proposed", !.grants = {}, !.value = base \cup {a},
                      !.timestamp = Max({attempts[a].t0, lowest} \cup marks),
                      !.stored = IF a \in ReadLocking THEN {} ELSE Replicas]]
       /\ rows' = [r \in Replicas |-> ForgetGrant(rows[r], a)]
       /\ UNCHANGED <<serving, reader>>

(* No vote: the owner stores the entry whatever else the row holds. *)
Acknowledge(a, r) ==
  /\ attempts[a].value # {}
  /\ rows' = [rows EXCEPT ![r].locks = @ \cup {a}, ![r].entries = @ \cup {a}]
  /\ attempts' = [attempts EXCEPT ![a].stored = AddReply(@, r)]
  /\ UNCHANGED <<serving, reader>>

(* No decision owner accepts COMMIT before a quorum has acknowledged the write. *)
Choose(a) ==
  /\ attempts[a].phase = "proposed"
  /\ HasQuorum(attempts[a].stored) \/ Weakening = "AcceptBeforeAcknowledgements"
  /\ attempts' = [attempts EXCEPT ![a].phase = "chosen"]
  /\ UNCHANGED <<rows, serving, reader>>

(* The locks end at once: while they remain, they only delay other attempts. *)
Abandon(a) ==
  /\ attempts[a].phase \in {"locking", "proposed"}
  /\ attempts' = [attempts EXCEPT ![a] = CreateAttempt("abandoned", 0)]
  /\ rows' = [r \in Replicas |-> RemoveLocks(rows[r], {a})]
  /\ UNCHANGED <<serving, reader>>

(* From the owner's own entry, from read repair, or from a co-owner. It ends no other lock. *)
Install(a, r) ==
  LET row == rows[r]
      value == IF Weakening = "EntryIsRelative" /\ a \in row.entries THEN row.value \cup {a} ELSE attempts[a].value
      ended == IF Weakening = "NewerVersionEndsReadLock" THEN {a} \cup (row.locks \ row.entries)
               ELSE {a} \cap row.entries
  IN /\ a \in Committed /\ IsNewer(attempts[a].value, row.value)
     /\ rows' = [rows EXCEPT ![r] = RemoveLocks([row EXCEPT !.value = value], ended)]
     /\ UNCHANGED <<serving, attempts, reader>>

EndLock(a, r) ==
  /\ a \in rows[r].locks
  /\ \/ a \in Committed /\ ~IsNewer(attempts[a].value, rows[r].value)
     \/ a \in Committed \ rows[r].entries /\ Weakening = "ReadLockEndsWithoutValue"
     \/ a \notin rows[r].entries /\ Weakening = "ExpiryEndsReadLock"
  /\ rows' = [rows EXCEPT ![r] = RemoveLocks(@, {a})]
  /\ UNCHANGED <<serving, attempts, reader>>

(* A write lock's timestamp raises the snapshot's; a read lock has none. *)
GetLatestTimestamp(row) ==
  GetTimestamp(row.value \cup IF Weakening = "FreshnessIgnoresWriteLocks" THEN {} ELSE row.entries)

(* The last round of a snapshot, as in Snapshot.tla. *)
StartRead(timestamp) ==
  /\ HasReader /\ reader = IdleReader
  /\ HasQuorum({r \in serving : GetLatestTimestamp(rows[r]) <= timestamp})
  /\ reader' = [reader EXCEPT !.timestamp = timestamp, !.startValue = Committed]
  /\ UNCHANGED <<rows, serving, attempts>>

IsReadComplete == HasQuorum(reader.answered)

Answer(r) ==
  /\ reader # IdleReader /\ ~IsReadComplete
  /\ GetTimestamp(rows[r].value) <= reader.timestamp
  /\ \A a \in IF Weakening = "ReaderPassesReadLock" THEN rows[r].entries ELSE rows[r].locks :
       attempts[a].t0 > reader.timestamp
  /\ rows' = [rows EXCEPT ![r].readMark = reader.timestamp]
  /\ reader' = [reader EXCEPT !.answered = AddReply(@, r), !.value = GetNewest({@, rows[r].value})]
  /\ UNCHANGED <<serving, attempts>>

MergeRows(sources) ==
  LET entries == UNION {s.entries : s \in sources}
  IN [EmptyRow EXCEPT
        !.value = GetNewest({s.value : s \in sources}),
        !.locks = IF Weakening = "MergeDropsReadLocks" THEN entries ELSE UNION {s.locks : s \in sources},
        !.entries = entries,
        !.readMark = Max({s.readMark : s \in sources})]

HandOff ==
  \E result \in GetHandoffResults(rows, serving, MergeRows, EmptyRow) :
    rows' = result.rows /\ serving' = result.serving /\ UNCHANGED <<attempts, reader>>

Next ==
  \/ HandOff
  \/ \E timestamp \in 1..MaxStart : StartRead(timestamp)
  \/ \E a \in Attempts : Propose(a) \/ Choose(a) \/ Abandon(a)
  \/ \E r \in serving :
       \/ Answer(r)
       \/ \E a \in ReadLocking \ Abandoned : GrantReadLock(a, r) \/ Acknowledge(a, r)
       \/ \E a \in (Voted \cup Shared) \ Abandoned : Vote(a, r)
       \/ \E a \in Attempts : Install(a, r) \/ EndLock(a, r)

(* Of two chosen attempts, one has read the other's write. *)
NoLostUpdate == \A a, b \in Chosen : a \in attempts[b].value \/ b \in attempts[a].value

RecordsAreCommitted == \A r \in serving : rows[r].value \in {{}} \cup {attempts[a].value : a \in Committed}

(* A quorum of the current owners holds the new value, in a lock or installed. *)
CommitIsDurable ==
  \A a \in Committed :
    HasQuorum({r \in ReplicasOf(GetEpoch(serving)) : a \in rows[r].entries \cup rows[r].value})

TimestampsRise == \A a \in Chosen : attempts[a].timestamp > GetTimestamp(attempts[a].value \ {a})

SnapshotIsExact == IsReadComplete => reader.value = {a \in Chosen : attempts[a].timestamp <= reader.timestamp}

NeverStale == IsReadComplete => reader.startValue \subseteq reader.value
=============================================================================
