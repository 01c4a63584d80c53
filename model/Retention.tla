------------------------------ MODULE Retention ------------------------------
(* The two watermarks pass one transaction ID. The decision shard installs   *)
(* the lock watermark in epoch 2 and the delete watermark in epoch 3.        *)
(* Attempt n of the ID locks the receipt and writes version n of a record in *)
(* another shard. An attempt with both quorums may commit at any later time, *)
(* which includes a COMMIT that one owner accepted just before a watermark.  *)
EXTENDS Epochs

CONSTANT AttemptCount

Attempts == 1..AttemptCount
LockWatermarkEpoch == 2
DeleteWatermarkEpoch == 3

VARIABLES
  receiptRows,    \* by replica of the decision shard
  serving,        \* its replicas that are active and not sealed
  recordRows,     \* by owner of the record's shard, as replicas of epoch 1
  recordsClosed,  \* whether that shard has installed its own lock watermark
  receiptGrants, recordGrants,
  outcome,        \* by attempt: "undecided", "committed" or "abandoned"
  unheld          \* attempts announced as abandoned because an owner did not hold them

vars == <<receiptRows, serving, recordRows, recordsClosed, receiptGrants, recordGrants, outcome, unheld>>

EmptyReceiptRow == [writer |-> 0, locks |-> {}]
Committed == {a \in Attempts : outcome[a] = "committed"}

Init ==
  /\ receiptRows = [r \in Replicas |-> EmptyReceiptRow]
  /\ serving = ReplicasOf(1)
  /\ recordRows = [r \in ReplicasOf(1) |-> [version |-> 0, locked |-> FALSE]]
  /\ receiptGrants = [a \in Attempts |-> {}]
  /\ recordGrants = [a \in Attempts |-> {}]
  /\ outcome = [a \in Attempts |-> "undecided"]
  /\ unheld = {}
  /\ recordsClosed = FALSE

RecordGrant(grants, a, r) == IF outcome[a] = "undecided" THEN [grants EXCEPT ![a] = AddReply(@, r)] ELSE grants

LockReceipt(a, r) ==
  /\ \/ r[1] < LockWatermarkEpoch
     \/ Weakening = "LockBelowFirstWatermark" /\ r[1] = LockWatermarkEpoch
     \/ Weakening = "LockBelowSecondWatermark" /\ r[1] = DeleteWatermarkEpoch
  /\ receiptRows[r].writer = 0 /\ receiptRows[r].locks \subseteq {a}
  /\ receiptRows' = [receiptRows EXCEPT ![r].locks = {a}]
  /\ receiptGrants' = RecordGrant(receiptGrants, a, r)
  /\ UNCHANGED <<serving, recordRows, recordGrants, outcome, unheld>>

(* A record's owners know only their own shard's watermark. *)
LockRecord(a, r) ==
  /\ ~recordsClosed \/ Weakening = "RecordLockBelowWatermark"
  /\ recordRows[r].version = a - 1
  /\ recordRows' = [recordRows EXCEPT ![r].locked = TRUE]
  /\ recordGrants' = RecordGrant(recordGrants, a, r)
  /\ UNCHANGED <<receiptRows, serving, receiptGrants, outcome, unheld>>

Decide(a, value) ==
  /\ outcome[a] = "undecided"
  /\ value = "committed" => HasQuorum(receiptGrants[a]) /\ HasQuorum(recordGrants[a])
  /\ outcome' = [outcome EXCEPT ![a] = value]
  /\ receiptGrants' = [receiptGrants EXCEPT ![a] = {}]
  /\ recordGrants' = [recordGrants EXCEPT ![a] = {}]
  /\ UNCHANGED <<receiptRows, serving, recordRows, unheld>>

IsAbandoned(a) == outcome[a] = "abandoned" \/ a \in unheld

SettleReceipt(a, r) ==
  /\ \/ a \in Committed /\ r[1] < DeleteWatermarkEpoch
          /\ receiptRows' = [receiptRows EXCEPT ![r] = [writer |-> a, locks |-> {}]]
     \/ IsAbandoned(a) /\ receiptRows' = [receiptRows EXCEPT ![r].locks = @ \ {a}]
  /\ UNCHANGED <<serving, recordRows, receiptGrants, recordGrants, outcome, unheld>>

(* Installs version, if it is newer, and drops the lock. *)
EndRecordLock(r, version) ==
  /\ recordRows' = [recordRows EXCEPT ![r] = [version |-> Max({@.version, version}), locked |-> FALSE]]
  /\ UNCHANGED <<receiptRows, serving, receiptGrants, recordGrants, outcome, unheld>>

SettleRecord(a, r) ==
  \/ a \in Committed /\ recordRows[r].version < a /\ EndRecordLock(r, a)
  \/ IsAbandoned(a) /\ recordRows[r].version = a - 1 /\ EndRecordLock(r, 0)

SettleExpiredLock(r) ==
  /\ GetEpoch(serving) = DeleteWatermarkEpoch /\ recordRows[r].locked
  /\ \E q \in Majorities : EndRecordLock(r, Max({recordRows[<<1, o>>].version : o \in q}))

AnnounceUnheld(a, r) ==
  /\ \/ r[1] = LockWatermarkEpoch
     \/ Weakening = "AbandonUnheldBeforeHandoff" /\ r[1] < LockWatermarkEpoch
     \/ Weakening = "ExpiredMeansAborted" /\ r[1] = DeleteWatermarkEpoch
  /\ outcome[a] # "abandoned" /\ a \notin receiptRows[r].locks /\ receiptRows[r].writer # a
  /\ unheld' = unheld \cup {a}
  /\ UNCHANGED <<receiptRows, serving, recordRows, receiptGrants, recordGrants, outcome>>

(* The handoff in which the record's shard installs its lock watermark. *)
CloseRecords ==
  LET MergeRecords(q) ==
        LET sources == {recordRows[<<1, o>>] : o \in q}
            version == Max({s.version : s \in sources})
        IN [version |-> version, locked |-> \E s \in sources : s.locked /\ s.version = version]
  IN /\ ~recordsClosed /\ recordsClosed' = TRUE
     /\ \/ recordRows' \in [ReplicasOf(1) -> {MergeRecords(q) : q \in Majorities}]
        \/ Weakening = "CloseRecordsWithoutMerge" /\ UNCHANGED recordRows
     /\ UNCHANGED <<receiptRows, serving, receiptGrants, recordGrants, outcome, unheld>>

(* What one owner collects before it proposes the delete watermark. *)
IsSettled ==
  /\ HasQuorum({r \in ReplicasOf(LockWatermarkEpoch) : receiptRows[r].locks = {}})
  /\ recordsClosed
  /\ \/ HasQuorum({r \in ReplicasOf(1) : ~recordRows[r].locked})
     \/ Weakening = "DeleteUnapplied" /\ \E r \in ReplicasOf(1) : ~recordRows[r].locked

MergeRows(sources) ==
  LET writer == Max({s.writer : s \in sources})
  IN IF GetEpoch(serving) + 1 = DeleteWatermarkEpoch THEN EmptyReceiptRow
     ELSE [writer |-> writer, locks |-> IF writer = 0 THEN UNION {s.locks : s \in sources} ELSE {}]

AdvanceWatermark ==
  /\ GetEpoch(serving) = LockWatermarkEpoch => IsSettled
  /\ \E result \in GetHandoffResults(receiptRows, serving, MergeRows, EmptyReceiptRow) :
       receiptRows' = result.rows /\ serving' = result.serving
  /\ UNCHANGED <<recordRows, receiptGrants, recordGrants, outcome, unheld>>

TakeOtherStep ==
  \/ AdvanceWatermark
  \/ \E r \in ReplicasOf(1) : SettleExpiredLock(r)
  \/ \E a \in Attempts :
       \/ Decide(a, "committed") \/ Decide(a, "abandoned")
       \/ \E r \in serving : LockReceipt(a, r) \/ SettleReceipt(a, r) \/ AnnounceUnheld(a, r)
       \/ \E r \in ReplicasOf(1) : LockRecord(a, r) \/ SettleRecord(a, r)

Next == CloseRecords \/ (TakeOtherStep /\ UNCHANGED recordsClosed)

UnheldNeverCommits == unheld \cap Committed = {}

AtMostOnce == Cardinality(Committed) <= 1

CommitIsDurable ==
  \A a \in Committed :
    HasQuorum({r \in ReplicasOf(1) :
                 recordRows[r].version >= a \/ (recordRows[r].version = a - 1 /\ recordRows[r].locked)})
=============================================================================
