------------------------------- MODULE Guarded -------------------------------
(* Guarded updates under shared locks on one record, mixed with version-     *)
(* checked writes. Each attempt has one outcome (Decision.tla).              *)
EXTENDS Epochs

CONSTANTS
  Attempts,            \* a subset of DOMAIN Changes
  ProposedTimestamps,  \* the values of t0 that a coordinator may choose
  Provisional,         \* the attempts whose first lock any owner may make provisional
  MaxSlack,            \* how far other keys may raise t1 above what this record requires
  MaxReads,            \* the number of reads that fold
  DeliversOutcomes,    \* FALSE keeps every lock pending, which permits more attempts
  LossyNetwork,        \* adds lost votes, delayed requests, repeated rounds and recovery at any time
  Resumes              \* lets an owner with a provisional lock merge a confirmed one within its epoch

Add(delta, min, max) == [shared |-> TRUE, delta |-> delta, min |-> min, max |-> max]
Put(expectedVersion, value) == [shared |-> FALSE, expectedVersion |-> expectedVersion, value |-> value]

(* Any two of the first three fit the initial value; all three do only if takeAboveOne is not last. *)
Changes ==
  [takeOne |-> Add(-1, 0, 9), takeTwo |-> Add(-2, 0, 9), takeAboveOne |-> Add(-1, 1, 9),
   takeThree |-> Add(-3, 0, 9), giveTwo |-> Add(2, 0, 5),
   put |-> Put(0, 2), putNext |-> Put(1, 1)]

InitialRecord == [version |-> 0, timestamp |-> 0, value |-> 4]

(* Breaks ties between equal commit timestamps. *)
AttemptId == [takeOne |-> 1, takeTwo |-> 2, takeAboveOne |-> 3, takeThree |-> 4, giveTwo |-> 5,
              put |-> 6, putNext |-> 7]

VARIABLES
  rows,
  serving,   \* the replicas that are active and not sealed
  attempts,  \* the coordinators
  reader,
  records    \* every record that anybody has computed, and may send to any owner

vars == <<rows, serving, attempts, reader, records>>

(* grantTimestamp is this owner's vote in this epoch, or 0. *)
NoLock == [maxTimestamp |-> 0, grantTimestamp |-> 0, committed |-> FALSE, provisional |-> FALSE]
EmptyRow == [record |-> InitialRecord, locks |-> [a \in Attempts |-> NoLock], readMark |-> 0]
NoVotes == [voters |-> {}, permitted |-> 0, base |-> InitialRecord, claims |-> {}, committedClaims |-> {}]
IdleReader == [readCount |-> 0, timestamp |-> 0, answered |-> {}, base |-> InitialRecord, updates |-> {}]

Committed == {a \in Attempts : attempts[a].phase = "committed"}
GetHolders(row) == {a \in Attempts : row.locks[a] # NoLock}
GetNewest(candidates) == CHOOSE c \in candidates : \A d \in candidates : c.version >= d.version
SatisfiesGuard(a, value) == Changes[a].min <= value /\ value <= Changes[a].max

IsBefore(a, b) ==
  \/ attempts[a].timestamp < attempts[b].timestamp
  \/ attempts[a].timestamp = attempts[b].timestamp /\ AttemptId[a] < AttemptId[b]

ApplyChange(record, a) ==
  [version |-> record.version + 1, timestamp |-> attempts[a].timestamp,
   value |-> IF Changes[a].shared THEN record.value + Changes[a].delta ELSE Changes[a].value]

RECURSIVE ApplyInOrder(_, _)
ApplyInOrder(record, changes) ==
  IF changes = {} THEN record
  ELSE LET first == CHOOSE a \in changes : \A b \in changes \ {a} : IsBefore(a, b)
       IN ApplyInOrder(ApplyChange(record, first), changes \ {first})

(* Drops the locks that the row's record has made obsolete. *)
PruneLocks(row) ==
  [row EXCEPT !.locks = [a \in Attempts |->
     IF IF Changes[a].shared
        THEN row.locks[a].committed /\ attempts[a].timestamp <= row.record.timestamp
        ELSE row.record.version > Changes[a].expectedVersion
     THEN NoLock ELSE row.locks[a]]]

Init ==
  /\ rows = [r \in Replicas |-> EmptyRow]
  /\ serving = ReplicasOf(1)
  /\ \E t0 \in [Attempts -> ProposedTimestamps] :
       attempts = [a \in Attempts |-> [phase |-> "locking", t0 |-> t0[a], timestamp |-> t0[a], votes |-> NoVotes]]
  /\ reader = IdleReader
  /\ records = {}

CanGrant(row, a) ==
  /\ ~row.locks[a].committed
  /\ IF Changes[a].shared
     THEN \A b \in GetHolders(row) : Changes[b].shared \/ Weakening = "SharedPassesExclusive"
     ELSE /\ row.record.version = Changes[a].expectedVersion
          /\ \A b \in GetHolders(row) \ {a} : Weakening = "ExclusivePassesUnfolded" /\ row.locks[b].committed

(* Readers pass a provisional lock, which permits no commit at t0. A confirmation ends that state. *)
GrantLock(row, a, timestamp, isBusy) ==
  LET lockTimestamps == IF Weakening = "GrantIgnoresOtherLocks" THEN {}
                        ELSE {row.locks[b].maxTimestamp : b \in Attempts \ {a}}
      lock == row.locks[a]
      provisional == timestamp = attempts[a].t0 /\ (lock.provisional \/ (lock = NoLock /\ isBusy))
      floors == {row.readMark, row.record.timestamp}
                  \cup IF provisional /\ Weakening # "ProvisionalLockPermitsCommit" THEN {timestamp} ELSE {}
  IN [row EXCEPT
        !.locks[a].maxTimestamp = Max({@, timestamp}),
        !.locks[a].provisional = provisional,
        !.locks[a].grantTimestamp =
          IF @ = 0 THEN 1 + Max(floors \cup lockTimestamps)
          ELSE IF lock.provisional /\ ~provisional /\ Weakening # "ConfirmationIgnoresReadMark"
          THEN Max({@, 1 + Max(floors)})
          ELSE @]

GetBusyChoices(a) == IF a \in Provisional THEN BOOLEAN ELSE {FALSE}

(* A vote leaves out the updates whose requests rule out an earlier commit. Here an attempt commits *)
(* only at its latest offer. The grant is no such bound: an earlier epoch's votes may permit less.  *)
GetLowestTimestamp(lock) == IF Weakening = "ClaimsByGrantTimestamp" THEN lock.grantTimestamp ELSE lock.maxTimestamp

GetClaims(row, a) ==
  {b \in GetHolders(row) \ {a} :
     (IF row.locks[b].committed THEN attempts[b].timestamp ELSE GetLowestTimestamp(row.locks[b])) <= attempts[a].timestamp}

AddVote(votes, a, r, row) ==
  [voters |-> AddReply(votes.voters, r),
   permitted |-> Max({votes.permitted, row.locks[a].grantTimestamp}),
   base |-> GetNewest({votes.base, row.record}),
   claims |-> votes.claims \cup GetClaims(row, a),
   committedClaims |-> votes.committedClaims \cup {b \in Attempts : row.locks[b].committed}]

RECURSIVE SumDeltas(_)
SumDeltas(updates) ==
  IF updates = {} THEN 0 ELSE LET a == CHOOSE b \in updates : TRUE IN Changes[a].delta + SumDeltas(updates \ {a})

(* Whether the guards hold whichever subset of the attempt and its claims commits. *)
AreGuardsSafe(a, votes) ==
  LET claims == votes.claims \ {b \in votes.committedClaims : attempts[b].timestamp <= votes.base.timestamp}
      checked == IF Weakening = "GuardIgnoresClaims" THEN {a} ELSE {a} \cup {b \in claims : Changes[b].shared}
  IN \A subset \in SUBSET checked :
       \A b \in IF Weakening = "OwnGuardOnly" THEN subset \cap {a} ELSE subset :
         SatisfiesGuard(b, votes.base.value + SumDeltas(subset))

EnterPhase(a, phase, timestamp, votes) ==
  attempts' = [attempts EXCEPT ![a].phase = phase, ![a].timestamp = timestamp, ![a].votes = votes]

Abandon(a) == EnterPhase(a, "abandoned", 0, NoVotes) /\ UNCHANGED records

(* Owners apply a change directly if it is version-checked or met no other update. *)
Decide(a, timestamp, votes) ==
  IF Changes[a].shared /\ ~AreGuardsSafe(a, votes)
  THEN \/ Abandon(a)
       \/ LossyNetwork /\ EnterPhase(a, "confirming", timestamp, NoVotes) /\ UNCHANGED records
  ELSE /\ EnterPhase(a, "committed", timestamp, NoVotes)
       /\ records' = IF ~Changes[a].shared \/ votes.claims = {}
                     THEN records \cup {[ApplyChange(votes.base, a) EXCEPT !.timestamp = timestamp]}
                     ELSE records

(* A round decides only if its votes permit its timestamp. *)
FinishRound(a, votes) ==
  \E slack \in IF attempts[a].phase = "locking" THEN 0..MaxSlack ELSE {0} :
    LET timestamp == Max({attempts[a].timestamp, votes.permitted}) + slack
    IN IF \/ timestamp = attempts[a].timestamp
          \/ Weakening = "SkipConfirmationRound" /\ votes.claims # {}
          \/ Weakening = "KeepUncontendedVotes" /\ votes.claims = {}
       THEN Decide(a, timestamp, votes)
       ELSE EnterPhase(a, "confirming", timestamp, NoVotes) /\ UNCHANGED records

IsUndecided(a) == attempts[a].phase \in {"locking", "confirming"}

Vote(a, r) ==
  /\ IsUndecided(a) /\ r \notin attempts[a].votes.voters /\ CanGrant(rows[r], a)
  /\ \E isBusy \in GetBusyChoices(a) : rows' = [rows EXCEPT ![r] = GrantLock(@, a, attempts[a].timestamp, isBusy)]
  /\ LET votes == AddVote(attempts[a].votes, a, r, rows'[r])
     IN IF votes.voters = Replicas THEN FinishRound(a, votes)
        ELSE attempts' = [attempts EXCEPT ![a].votes = votes] /\ UNCHANGED records
  /\ UNCHANGED <<serving, reader>>

GrantWithoutVote(a, r) ==
  /\ LossyNetwork /\ CanGrant(rows[r], a) /\ attempts[a].phase # "abandoned"
  /\ \E timestamp \in {attempts[a].t0, attempts[a].timestamp}, isBusy \in GetBusyChoices(a) :
       rows' = [rows EXCEPT ![r] = GrantLock(@, a, timestamp, isBusy)]
  /\ UNCHANGED <<serving, attempts, reader, records>>

Recover(a) == LossyNetwork /\ IsUndecided(a) /\ Abandon(a) /\ UNCHANGED <<rows, serving, reader>>

LearnOutcome(a, r) ==
  /\ DeliversOutcomes /\ a \in GetHolders(rows[r])
  /\ \/ /\ attempts[a].phase = "abandoned"
        /\ rows' = [rows EXCEPT ![r].locks[a] = NoLock]
     \/ /\ a \in Committed /\ Changes[a].shared
        /\ rows' = [rows EXCEPT ![r] = PruneLocks([@ EXCEPT !.locks[a] =
                      [maxTimestamp |-> attempts[a].timestamp, grantTimestamp |-> 0, committed |-> TRUE,
                       provisional |-> FALSE]])]
  /\ UNCHANGED <<serving, attempts, reader, records>>

Install(record, r) ==
  /\ DeliversOutcomes /\ record.version > rows[r].record.version
  /\ rows' = [rows EXCEPT ![r] = PruneLocks([@ EXCEPT !.record = record])]
  /\ UNCHANGED <<serving, attempts, reader, records>>

(* The first reply starts a read at the timestamp of any commit. The last one folds. *)
AnswerRead(r) ==
  \E timestamp \in IF reader.timestamp # 0 THEN {reader.timestamp} ELSE {attempts[a].timestamp : a \in Committed} :
    LET row == rows[r]
        answered == AddReply(reader.answered, r)
        base == GetNewest({reader.base, row.record})
        updates == {a \in reader.updates \cup {b \in Attempts : row.locks[b].committed} :
                      base.timestamp < attempts[a].timestamp /\ attempts[a].timestamp <= timestamp}
    IN /\ reader.readCount < MaxReads /\ r \notin reader.answered /\ row.record.timestamp <= timestamp
       /\ \A a \in GetHolders(row) :
            \/ row.locks[a].committed \/ row.locks[a].provisional \/ attempts[a].t0 > timestamp
            \/ Weakening = "FoldPassesOpenAttempt"
       /\ rows' = [rows EXCEPT ![r].readMark = Max({@, timestamp})]
       /\ IF answered = Replicas \/ Weakening = "FoldWithoutQuorum"
          THEN /\ records' = records \cup {ApplyInOrder(base, updates)}
               /\ reader' = [IdleReader EXCEPT !.readCount = reader.readCount + 1]
          ELSE /\ reader' = [readCount |-> reader.readCount, timestamp |-> timestamp,
                             answered |-> answered, base |-> base, updates |-> updates]
               /\ UNCHANGED records
       /\ UNCHANGED <<serving, attempts>>

MergeRows(sources) ==
  PruneLocks(
    [record |-> GetNewest({s.record : s \in sources}),
     readMark |-> Max({s.readMark : s \in sources}),
     locks |-> [a \in Attempts |->
       [maxTimestamp |-> LET timestamps == {s.locks[a].maxTimestamp : s \in sources}
                         IN IF Weakening = "MergeDropsMaxTimestamp" /\ timestamps # {0} THEN attempts[a].t0
                            ELSE Max(timestamps),
        grantTimestamp |-> 0,
        committed |-> \E s \in sources : s.locks[a].committed,
        provisional |-> /\ \E s \in sources : s.locks[a].provisional
                        /\ \/ \A s \in sources : s.locks[a].provisional \/ s.locks[a] = NoLock
                           \/ Weakening = "MergeKeepsProvisional"]]])

HandOff ==
  \E result \in GetHandoffResults(rows, serving, MergeRows, EmptyRow) :
    rows' = result.rows /\ serving' = result.serving /\ UNCHANGED <<attempts, reader, records>>

(* The owner keeps its own grants, except on a provisional lock that the merge confirms. *)
Resume(r, source) ==
  /\ Resumes /\ source[1] = r[1]
  /\ \E a \in Attempts : rows[r].locks[a].provisional /\ rows[source].locks[a].maxTimestamp > attempts[a].t0
  /\ LET merged == MergeRows({rows[r], rows[source]})
         KeepsGrant(a) == /\ merged.locks[a] # NoLock /\ ~merged.locks[a].committed
                          /\ \/ merged.locks[a].provisional = rows[r].locks[a].provisional
                             \/ Weakening = "ResumptionKeepsProvisionalGrant"
     IN rows' = [rows EXCEPT ![r] = [merged EXCEPT !.locks = [a \in Attempts |->
          IF KeepsGrant(a) THEN [@[a] EXCEPT !.grantTimestamp = rows[r].locks[a].grantTimestamp] ELSE @[a]]]]
  /\ UNCHANGED <<serving, attempts, reader, records>>

Next ==
  \/ HandOff
  \/ \E r, source \in serving : Resume(r, source)
  \/ \E a \in Attempts : Recover(a) \/ \E r \in serving : Vote(a, r) \/ GrantWithoutVote(a, r) \/ LearnOutcome(a, r)
  \/ \E r \in serving : AnswerRead(r) \/ \E record \in records : Install(record, r)

(* Identifies states that differ only in values that no later step or invariant reads. *)
View ==
  <<[r \in Replicas |->
       [rows[r] EXCEPT !.locks = [a \in Attempts |->
          IF IsUndecided(a) THEN @[a] ELSE [@[a] EXCEPT !.grantTimestamp = 0]]]],
    serving, attempts, reader, records>>

(* In the order of all commits, each guard holds and each version-checked write follows its version. *)
NoGuardBroken ==
  \A a \in Committed :
    LET before == ApplyInOrder(InitialRecord, {b \in Committed : IsBefore(b, a)})
    IN IF Changes[a].shared THEN SatisfiesGuard(a, ApplyChange(before, a).value)
       ELSE before.version = Changes[a].expectedVersion

(* Every record ever computed is a prefix of that order, later commits included. *)
VersionNamesOneValue ==
  \A record \in records :
    record = ApplyInOrder(InitialRecord, {a \in Committed : attempts[a].timestamp <= record.timestamp})

(* Any quorum names a timestamp of at least each commit's, so a read that starts now includes it. *)
NeverStale ==
  \A a \in Committed :
    HasQuorum({r \in ReplicasOf(GetEpoch(serving)) :
                 Max({rows[r].record.timestamp, rows[r].locks[a].maxTimestamp}) >= attempts[a].timestamp})
=============================================================================
