----------------------------- MODULE StagedWrite -----------------------------
(* One read-locked key of a staged attempt T, whose proposal has its quorum.  *)
(* Counters, the reports that a recovery collects, and the break register     *)
(* must all give one answer. A rival commits once a quorum is free of T.      *)
EXTENDS Epochs

CONSTANTS Ballots,  \* of the break register, from 2 up
          ReportsGrants,  \* enables ReportNoGrant, which triples the states
          Event     \* "handoff" or "fork" creates epoch 2; "resumption" merges co-owners' rows;
                    \* "watermarks" passes T's ID; "floor" raises the version of the absent key;
                    \* "forgery" lets a member overwrite the key at any time, and so does "receipt",
                    \* in which the key is that member's receipt and has no break register

VARIABLES rows, serving,
          proposals, accepts,  \* for each ballot
          acknowledgers,       \* the replicas that have acknowledged the write
          reporters,           \* those that have reported it to a recovery as prepared
          lackers,             \* those that have told it that they have no trace of a grant
          outcome,             \* what the decision owners have chosen: "none", "commit" or "abandon"
          hasRival,            \* whether a rival has committed on version 0
          phase                \* 0; 1 after the first watermark or the floor; 2 after the second

(* T expects version 0. Version 1 stands for every later one, by any writer. *)
NoLock == 0
ReadLock == 1
WriteLock == 2
None == -2
Kept == -1   \* any other value of the break register is BROKEN at that version
EmptyRow == [version |-> 0, lock |-> NoLock, granted |-> FALSE, promised |-> 0, ballot |-> 0, chosen |-> FALSE]
DeleteRegister(row) == [EmptyRow EXCEPT !.version = row.version, !.lock = row.lock, !.granted = row.granted]
EndLock(row) == [row EXCEPT !.lock = NoLock, !.granted = FALSE]

Init ==
  /\ \E granted \in Majorities \cup {Owners} :
       rows = [r \in Replicas |-> IF r \in {1} \X granted THEN [EmptyRow EXCEPT !.lock = ReadLock, !.granted = TRUE]
                                  ELSE EmptyRow]
  /\ serving = ReplicasOf(1)
  /\ proposals = [b \in Ballots |-> [value |-> None, hasWrite |-> FALSE, isFork |-> FALSE]]
  /\ accepts = [b \in Ballots |-> {}]
  /\ acknowledgers = {} /\ reporters = {} /\ lackers = {}
  /\ outcome = "none" /\ hasRival = FALSE /\ phase = 0

IsFork(r) == r[1] = 2 /\ Event = "fork"
GetAccepted(row) == IF row.ballot = 0 THEN None ELSE proposals[row.ballot].value
BlocksVotes(row) == row.promised > 0 /\ ~(row.chosen /\ GetAccepted(row) = Kept)
ChosenValues == {proposals[b].value : b \in {c \in Ballots : accepts[c] = Replicas}}

(* What a report, and what a promise, takes for the version. *)
GetVersion(row, weakening) == IF Event = "floor" /\ phase = 1 /\ Weakening = weakening THEN 1 ELSE row.version

(* The answers that anybody can derive from the replies so far. *)
HasProof == acknowledgers = Replicas
IsPrepared ==
  \/ reporters = Replicas \/ (Weakening = "OneReportIsPrepared" /\ reporters # {})
  \/ Kept \in ChosenValues \/ (1 \in ChosenValues /\ Weakening # "BreakIgnoresVersion")
IsBroken ==
  \/ 0 \in ChosenValues \/ (1 \in ChosenValues /\ Weakening = "BreakIgnoresVersion")
  \/ lackers = Replicas
  \/ Weakening = "OtherWriterIsBroken" /\ \E r \in serving : rows[r].version = 1 /\ outcome # "commit"
  \/ Weakening = "AbandonWithoutBreak" /\ HasQuorum({r \in serving : rows[r].lock = ReadLock})

(* After ABANDON, Paxos rejects whatever a slow recovery derives. *)
MayCommit == HasProof \/ (IsPrepared /\ outcome # "abandon")

EndObsoleteLock(row) ==
  IF (row.chosen /\ GetAccepted(row) \in 0..row.version) \/ (row.lock = WriteLock /\ row.version = 1)
  THEN EndLock(row) ELSE row

SetRow(r, row) == rows' = [rows EXCEPT ![r] = EndObsoleteLock(row)]

MergeRows(sources) ==
  LET Rank(row) == row.ballot + IF row.chosen THEN 10 ELSE 0
      highest == CHOOSE row \in sources : \A other \in sources : Rank(row) >= Rank(other)
      merged == [highest EXCEPT !.version = Max({row.version : row \in sources}),
                                !.lock = Max({row.lock : row \in sources}),
                                !.granted = Weakening # "MergeDropsGrant" /\ \E row \in sources : row.granted,
                                !.promised = Max({row.promised : row \in sources})]
  IN EndObsoleteLock(IF Weakening = "MergeDropsRegisters" THEN DeleteRegister(merged) ELSE merged)

---- (* Round 2, and the recovery's question *)

Acknowledge(r) ==
  /\ ~IsFork(r) /\ rows[r].version = 0
  /\ ~BlocksVotes(rows[r]) \/ Weakening = "AcknowledgeAfterPromise"
  /\ Event # "watermarks" \/ phase = 0 \/ Weakening = "WriteBelowWatermark"
  /\ SetRow(r, [rows[r] EXCEPT !.lock = WriteLock])
  /\ acknowledgers' = AddReply(acknowledgers, r)
  /\ UNCHANGED <<proposals, accepts, reporters, lackers, outcome, hasRival, phase>>

(* A merged write counts, although its owner has not acknowledged it. The question carries a receipt's write. *)
Report(r) ==
  /\ rows[r].lock = WriteLock \/ GetVersion(rows[r], "ReportShowsFloor") = 1 \/ Event = "receipt"
  /\ IF Event = "receipt" /\ Weakening # "ReceiptIsNotDelivered"
     THEN SetRow(r, [rows[r] EXCEPT !.lock = WriteLock]) ELSE UNCHANGED rows
  /\ ~BlocksVotes(rows[r]) \/ Weakening = "ReportIgnoresPromise"
  /\ reporters' = AddReply(reporters, r)
  /\ UNCHANGED <<proposals, accepts, acknowledgers, lackers, outcome, hasRival, phase>>

(* A quorum of these answers means BROKEN with no ballot, so that a forged STAGED costs no register. *)
ReportNoGrant(r) ==
  /\ ~rows[r].granted /\ rows[r].promised = 0 /\ outcome = "none" /\ ReportsGrants
  /\ rows[r].version = 0 \/ Weakening = "NoGrantIgnoresVersion"
  /\ lackers' = AddReply(lackers, r)
  /\ UNCHANGED <<rows, proposals, accepts, acknowledgers, reporters, outcome, hasRival, phase>>

---- (* The break register *)

(* Phase 1 in one step; LockBreak.tla has the single promises. *)
Prepare(b, quorum) ==
  LET promised == {rows[r] : r \in quorum}
      highest == Max({row.ballot : row \in promised})
      hasWrite == \E row \in promised : row.lock = WriteLock
      value == IF highest > 0 THEN proposals[highest].value
               ELSE IF hasWrite THEN Kept ELSE Max({GetVersion(row, "PromiseShowsFloor") : row \in promised})
  IN /\ proposals[b].value = None /\ quorum \subseteq serving /\ phase < 2 /\ Event # "receipt"
     /\ \A row \in promised : row.promised < b /\ ~row.chosen
     /\ rows' = [r \in Replicas |-> IF r \in quorum THEN [rows[r] EXCEPT !.promised = b] ELSE rows[r]]
     /\ proposals' = [proposals EXCEPT ![b] = [value |-> value, hasWrite |-> hasWrite /\ value = Kept,
                                                isFork |-> \E r \in quorum : IsFork(r)]]
     /\ UNCHANGED <<accepts, acknowledgers, reporters, lackers, outcome, hasRival, phase>>

(* A promise of a ballot that fails. *)
PromiseAlone(r) ==
  /\ rows[r].promised = 0 /\ phase < 2 /\ Event \in {"handoff", "resumption"}
  /\ SetRow(r, [rows[r] EXCEPT !.promised = 1])
  /\ UNCHANGED <<proposals, accepts, acknowledgers, reporters, lackers, outcome, hasRival, phase>>

(* The accept of KEPT stores the write, even below the first watermark. A ballot stays on its branch. *)
Accept(r, b) ==
  LET storesWrite == proposals[b].hasWrite /\ Weakening # "KeptStoresNoWrite"
  IN /\ proposals[b].value # None /\ rows[r].promised <= b /\ ~rows[r].chosen /\ phase < 2
     /\ accepts[b] # Replicas /\ IsFork(r) = proposals[b].isFork
     /\ SetRow(r, [rows[r] EXCEPT !.promised = b, !.ballot = b, !.lock = IF storesWrite THEN WriteLock ELSE @])
     /\ accepts' = [accepts EXCEPT ![b] = AddReply(@, r)]
     /\ UNCHANGED <<proposals, acknowledgers, reporters, lackers, outcome, hasRival, phase>>

Learn(r, b) ==
  /\ accepts[b] = Replicas /\ ~rows[r].chosen /\ phase < 2 /\ IsFork(r) = proposals[b].isFork
  /\ SetRow(r, [rows[r] EXCEPT !.promised = Max({@, b}), !.ballot = b, !.chosen = TRUE])

---- (* Outcomes and later versions *)

Decide ==
  /\ outcome = "none"
  /\ (IsPrepared /\ outcome' = "commit") \/ (IsBroken /\ outcome' = "abandon")
  /\ UNCHANGED <<rows, proposals, accepts, acknowledgers, reporters, lackers, hasRival, phase>>

(* A counter's announcement may reach this key and no decision owner. *)
InstallVersion(r) ==
  /\ rows[r].version = 0
  /\ \/ rows[r].lock = WriteLock /\ (HasProof \/ outcome = "commit")
     \/ \E source \in serving : rows[source].version = 1 /\ IsFork(source) = IsFork(r)
     \/ Event \in {"forgery", "receipt"}
  /\ LET row == [rows[r] EXCEPT !.version = 1]
     IN SetRow(r, IF Weakening = "VersionDeletesRegister" THEN DeleteRegister(row) ELSE row)

Settle(r) ==
  \/ outcome = "abandon" /\ SetRow(r, EndLock(rows[r]))
  \/ /\ \/ phase = 2
        \/ Weakening = "RegisterEndsWithLock" /\ rows[r].lock = NoLock
        \/ Weakening = "DeleteAfterAbandon" /\ outcome = "abandon"
     /\ SetRow(r, DeleteRegister(rows[r]))

MergeCoOwner(r) == Event = "resumption" /\ \E source \in serving : SetRow(r, MergeRows({rows[r], rows[source]}))

(* A rival that reads version 1 changes nothing here. *)
CommitRival(quorum) ==
  /\ quorum \subseteq serving /\ \A r \in quorum : rows[r].lock = NoLock /\ rows[r].version = 0
  /\ rows' = [r \in Replicas |-> IF r \in quorum THEN [rows[r] EXCEPT !.version = 1] ELSE rows[r]]
  /\ hasRival' = (hasRival \/ \A r \in quorum : ~IsFork(r))
  /\ UNCHANGED <<proposals, accepts, acknowledgers, reporters, lackers, outcome, phase>>

(* The second watermark waits for the lock on T's receipt, which ends only with the outcome. *)
AdvancePhase ==
  /\ \/ phase = 0 /\ Event \in {"watermarks", "floor"}
     \/ /\ phase = 1 /\ Event = "watermarks" /\ HasQuorum({r \in serving : rows[r].lock = NoLock})
        /\ outcome # "none" \/ Weakening = "WatermarkPassesStaged"
  /\ phase' = phase + 1
  /\ UNCHANGED <<rows, proposals, accepts, acknowledgers, reporters, lackers, outcome, hasRival>>

(* A fork resumes copies from before the read lock, or from any later time. *)
StartEpoch ==
  /\ GetEpoch(serving) < MaxEpoch
  /\ IF Event = "handoff"
     THEN \E result \in GetHandoffResults(rows, serving, MergeRows, EmptyRow) :
            rows' = result.rows /\ serving' = result.serving
     ELSE /\ \E row \in {EmptyRow, MergeRows({rows[r] : r \in serving})} :
               rows' = [r \in Replicas |-> IF r[1] = 2 THEN row ELSE rows[r]]
          /\ serving' = Replicas
  /\ UNCHANGED <<proposals, accepts, acknowledgers, reporters, lackers, outcome, hasRival, phase>>

Next ==
  \/ StartEpoch
  \/ /\ \/ Decide \/ AdvancePhase
        \/ \E quorum \in Quorums : CommitRival(quorum) \/ \E b \in Ballots : Prepare(b, quorum)
        \/ \E r \in serving :
             \/ Acknowledge(r) \/ Report(r) \/ ReportNoGrant(r) \/ PromiseAlone(r) \/ \E b \in Ballots : Accept(r, b)
             \/ /\ InstallVersion(r) \/ Settle(r) \/ MergeCoOwner(r) \/ \E b \in Ballots : Learn(r, b)
                /\ UNCHANGED <<proposals, accepts, acknowledgers, reporters, lackers, outcome, hasRival, phase>>
     /\ UNCHANGED serving

----

OneAnswer == ~(MayCommit /\ IsBroken)

(* On a member's receipt, the rival is a second delegate of the same ID. *)
NoLostUpdate == MayCommit => ~hasRival

CommitIsDurable ==
  MayCommit => HasQuorum({r \in serving : ~IsFork(r) /\ (rows[r].lock = WriteLock \/ rows[r].version = 1)
                                          /\ (Event = "fork" \/ r[1] = GetEpoch(serving))})
=============================================================================
