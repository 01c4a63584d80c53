----------------------------- MODULE CreditLocks -----------------------------
(* A credit that takes its shared lock in round 1, so that no owner can       *)
(* refuse its round 2, among voted updates and folds of one record. Staging   *)
(* and breaks are as in StagedWrite.tla, given LaterTimestampProvesCommit.    *)
EXTENDS Epochs

CONSTANTS Attempts,            \* a subset of DOMAIN Deltas
          ProposedTimestamps,  \* the values of t0 that a coordinator may choose
          MaxSlack,            \* how far other keys may raise a credit's timestamp
          MaxReads             \* the number of reads, which also fold

(* The initial value is 1, and "capped" has the maximum 2. A value above 9 overflows. "huge" also *)
(* stands for an append, after which the value is no integer.                                    *)
Deltas == [credit |-> 1, secondCredit |-> 1, capped |-> 1, huge |-> 8]
AttemptId == [credit |-> 1, capped |-> 2, huge |-> 3, secondCredit |-> 4]
IsCredit(a) == a \in {"credit", "secondCredit"}
SatisfiesGuard(a, value) == value <= IF a = "capped" THEN 2 ELSE 9

VARIABLES rows, serving,
          attempts,  \* the coordinators
          reader,
          records    \* every record that anybody has computed, and may send to any owner

(* A record lists the updates that it includes. grant is this owner's vote in this epoch, or 0. *)
InitialRecord == [updates |-> {}, timestamp |-> 0]
NoLock == [min |-> 0, max |-> 0, grant |-> 0, committed |-> FALSE]
EmptyRow == [record |-> InitialRecord, locks |-> [a \in Attempts |-> NoLock], readMark |-> 0]
NoVotes == [voters |-> {}, permitted |-> 0, base |-> InitialRecord, claims |-> {}]
IdleReader == [readCount |-> 0, timestamp |-> 0, answered |-> {}, updates |-> {}]

Init ==
  /\ rows = [r \in Replicas |-> EmptyRow]
  /\ serving = ReplicasOf(1)
  /\ \E t0 \in [Attempts -> ProposedTimestamps] :
       attempts = [a \in Attempts |-> [phase |-> "new", timestamp |-> t0[a], votes |-> NoVotes, follows |-> {}]]
  /\ reader = IdleReader /\ records = {}

Committed == {a \in Attempts : attempts[a].phase = "committed"}
GetHolders(row) == {a \in Attempts : row.locks[a] # NoLock}
GetNewest(candidates) == CHOOSE c \in candidates : \A d \in candidates : c.timestamp >= d.timestamp
GetCommitsUpTo(timestamp) == {a \in Committed : attempts[a].timestamp <= timestamp}

RECURSIVE ComputeValue(_)
ComputeValue(updates) ==
  IF updates = {} THEN 1 ELSE LET a == CHOOSE b \in updates : TRUE IN Deltas[a] + ComputeValue(updates \ {a})

PruneLocks(row) ==
  [row EXCEPT !.locks = [a \in Attempts |->
     IF row.locks[a].committed /\ attempts[a].timestamp <= row.record.timestamp THEN NoLock ELSE row.locks[a]]]

GetGrant(row, a) ==
  LET others == IF IsCredit(a) /\ Weakening = "CreditIgnoresOtherLocks" THEN {}
                ELSE {row.locks[b].max : b \in Attempts \ {a}}
      mark == IF IsCredit(a) /\ Weakening = "CreditIgnoresReadMark" THEN 0 ELSE row.readMark
  IN IF row.locks[a].grant > 0 THEN row.locks[a].grant ELSE 1 + Max({mark, row.record.timestamp} \cup others)

(* The first vote stands for the start of the transaction. *)
SetAttempt(a, phase, timestamp, votes) ==
  attempts' = [attempts EXCEPT ![a] = [phase |-> phase, timestamp |-> timestamp, votes |-> votes,
                                       follows |-> IF @.phase = "new" THEN Committed ELSE @.follows]]

IsLocking(a, r) == attempts[a].phase \in {"new", "locking"} /\ r \notin attempts[a].votes.voters

---- (* A credit *)

(* The lock has no offer, so it raises no other attempt's timestamp. *)
GrantCredit(a, r) ==
  LET row == rows[r]
      votes == [attempts[a].votes EXCEPT !.voters = AddReply(@, r), !.permitted = Max({@, GetGrant(row, a)})]
  IN /\ IsCredit(a) /\ IsLocking(a, r)
     /\ \/ "huge" \notin GetHolders(row) \cup row.record.updates
        \/ Weakening = "CreditPassesHugeUpdate"
        \/ Weakening = "MergedCreditIsGranted" /\ a \in GetHolders(row)
     /\ rows' = [rows EXCEPT ![r].locks[a].min = attempts[a].timestamp]
     /\ IF votes.voters = Replicas
        THEN \E slack \in 0..MaxSlack :
               SetAttempt(a, "writing", Max({attempts[a].timestamp, votes.permitted}) + slack, NoVotes)
        ELSE SetAttempt(a, "locking", attempts[a].timestamp, votes)
     /\ UNCHANGED <<reader, records>>

(* Any owner acknowledges, whatever it has granted or served. An accept of KEPT does the same. *)
AcknowledgeCredit(a, r) ==
  LET timestamp == attempts[a].timestamp
      voters == AddReply(attempts[a].votes.voters, r)
  IN /\ attempts[a].phase = "writing" /\ r \notin attempts[a].votes.voters
     /\ rows' = [rows EXCEPT ![r].locks[a].min = timestamp,
                             ![r].locks[a].max = IF Weakening = "WriteOmitsTimestamp" THEN @ ELSE timestamp]
     /\ IF voters = Replicas THEN SetAttempt(a, "committed", timestamp, NoVotes)
        ELSE SetAttempt(a, "writing", timestamp, [NoVotes EXCEPT !.voters = voters])
     /\ UNCHANGED <<reader, records>>

---- (* A voted update, as in Guarded.tla *)

FinishRound(a, votes) ==
  LET timestamp == attempts[a].timestamp
      claims == votes.claims \ votes.base.updates
      isSafe == \A subset \in SUBSET (claims \cup {a}) : \A b \in subset :
                  SatisfiesGuard(b, ComputeValue(votes.base.updates \cup subset))
  IN IF votes.permitted > timestamp THEN SetAttempt(a, "locking", votes.permitted, NoVotes) /\ UNCHANGED records
     ELSE IF ~isSafe THEN /\ \/ SetAttempt(a, "abandoned", 0, NoVotes)
                             \/ SetAttempt(a, "locking", timestamp, NoVotes)  \* It waits, and asks again.
                          /\ UNCHANGED records
     ELSE /\ SetAttempt(a, "committed", timestamp, NoVotes)
          /\ records' = IF claims # {} THEN records
                        ELSE records \cup {[updates |-> votes.base.updates \cup {a}, timestamp |-> timestamp]}

(* The vote lists a credit whatever its timestamp, because it may have been granted before this lock. *)
Vote(a, r) ==
  LET row == rows[r]
      timestamp == attempts[a].timestamp
      claims == {b \in GetHolders(row) \ {a} :
                   IF \/ ~IsCredit(b) \/ Weakening = "ClaimsOmitLaterCredit"
                      \/ Weakening = "ClaimsOmitWrittenCredit" /\ row.locks[b].max > 0
                   THEN row.locks[b].min <= timestamp
                   ELSE Weakening # "ClaimsOmitCreditLock" \/ row.locks[b].max > 0}
      earlier == attempts[a].votes
      votes == [voters |-> AddReply(earlier.voters, r), permitted |-> Max({earlier.permitted, GetGrant(row, a)}),
                base |-> GetNewest({earlier.base, row.record}), claims |-> earlier.claims \cup claims]
  IN /\ ~IsCredit(a) /\ IsLocking(a, r)
     /\ rows' = [rows EXCEPT ![r].locks[a] = [@ EXCEPT !.min = timestamp, !.max = timestamp, !.grant = GetGrant(row, a)]]
     /\ IF votes.voters = Replicas THEN FinishRound(a, votes)
        ELSE SetAttempt(a, "locking", timestamp, votes) /\ UNCHANGED records
     /\ UNCHANGED reader

---- (* Outcomes and folds *)

(* A credit equals its claim, so an owner that has missed round 2 can commit it too. *)
LearnOutcome(a, r) ==
  /\ a \in GetHolders(rows[r])
  /\ \/ /\ attempts[a].phase = "abandoned" \/ (a \in Committed /\ attempts[a].timestamp <= rows[r].record.timestamp)
        /\ rows' = [rows EXCEPT ![r].locks[a] = NoLock]
     \/ /\ a \in Committed
        /\ rows' = [rows EXCEPT ![r] = PruneLocks([@ EXCEPT !.locks[a] =
                      [min |-> attempts[a].timestamp, max |-> attempts[a].timestamp, grant |-> 0, committed |-> TRUE]])]
  /\ UNCHANGED <<attempts, reader, records>>

Install(record, r) ==
  /\ record.timestamp > rows[r].record.timestamp
  /\ rows' = [rows EXCEPT ![r] = PruneLocks([@ EXCEPT !.record = record])]
  /\ UNCHANGED <<attempts, reader, records>>

(* The first reply starts a read at the timestamp of any commit. The last one folds. *)
AnswerRead(r) ==
  \E timestamp \in IF reader.timestamp # 0 THEN {reader.timestamp} ELSE {attempts[a].timestamp : a \in Committed} :
    LET row == rows[r]
        answered == AddReply(reader.answered, r)
        updates == reader.updates \cup row.record.updates
                     \cup {a \in GetCommitsUpTo(timestamp) : row.locks[a].committed}
    IN /\ reader.readCount < MaxReads /\ r \notin reader.answered /\ row.record.timestamp <= timestamp
       /\ \A a \in GetHolders(row) :
            \/ row.locks[a].committed \/ row.locks[a].min > timestamp
            \/ Weakening = "CreditLockIsProvisional" /\ row.locks[a].max = 0
       /\ rows' = [rows EXCEPT ![r].readMark = Max({@, timestamp})]
       /\ IF answered = Replicas
          THEN /\ records' = records \cup {[updates |-> updates, timestamp |-> timestamp]}
               /\ reader' = [IdleReader EXCEPT !.readCount = reader.readCount + 1]
          ELSE /\ reader' = [reader EXCEPT !.timestamp = timestamp, !.answered = answered, !.updates = updates]
               /\ UNCHANGED records
       /\ UNCHANGED attempts

MergeRows(sources) ==
  PruneLocks(
    [record |-> GetNewest({s.record : s \in sources}),
     readMark |-> Max({s.readMark : s \in sources}),
     locks |-> [a \in Attempts |->
       [min |-> Max({s.locks[a].min : s \in sources}), max |-> Max({s.locks[a].max : s \in sources}),
        grant |-> 0, committed |-> \E s \in sources : s.locks[a].committed]]])

HandOff ==
  \E result \in GetHandoffResults(rows, serving, MergeRows, EmptyRow) :
    rows' = result.rows /\ serving' = result.serving /\ UNCHANGED <<attempts, reader, records>>

Next ==
  \/ HandOff
  \/ /\ \E r \in serving :
          \/ AnswerRead(r) \/ \E record \in records : Install(record, r)
          \/ \E a \in Attempts : GrantCredit(a, r) \/ AcknowledgeCredit(a, r) \/ Vote(a, r) \/ LearnOutcome(a, r)
     /\ UNCHANGED serving

----

IsBefore(a, b) ==
  \/ attempts[a].timestamp < attempts[b].timestamp
  \/ attempts[a].timestamp = attempts[b].timestamp /\ AttemptId[a] < AttemptId[b]

NoGuardBroken == \A a \in Committed : SatisfiesGuard(a, ComputeValue({b \in Committed : IsBefore(b, a)} \cup {a}))

(* Every snapshot and fold has exactly the commits up to its timestamp, later commits included. *)
SnapshotIsExact == \A record \in records : record.updates = GetCommitsUpTo(record.timestamp)

FollowsRealTime == \A a \in Committed : \A b \in attempts[a].follows : attempts[b].timestamp < attempts[a].timestamp

(* Any quorum names a timestamp of at least each commit's. A recovery thus finds a credit prepared. *)
NeverStale ==
  \A a \in Committed :
    HasQuorum({r \in ReplicasOf(GetEpoch(serving)) :
                 Max({rows[r].record.timestamp, rows[r].locks[a].max}) >= attempts[a].timestamp})

LaterTimestampProvesCommit ==
  \A a \in Attempts, record \in records : attempts[a].phase = "writing" => record.timestamp < attempts[a].timestamp

(* This does not hold: the record's version is no evidence for a shared lock. *)
LaterVersionProvesCommit ==
  \A a \in Attempts : attempts[a].phase = "writing" /\ attempts[a].follows = {} => records = {}
=============================================================================
