----------------------------- MODULE LockBreak -----------------------------
(* One key whose owners may break the read lock of the attempt T, and a rival *)
(* U that commits once a quorum is free of that lock. A value is the set of   *)
(* attempts that it includes, and its version is the size of that set.        *)
EXTENDS Epochs

CONSTANTS Ballots,  \* of the break register
          Mode,     \* T's change: "voted" for any version-checked write, a "shared" update, or
                    \* "written" in a stored proposal of an earlier release
          Event     \* what creates epoch 2: "handoff", "revival" or "fork";
                    \* with "resumption", co-owners merge each other's rows instead

VARIABLES rows, serving,
          promises, proposals, accepts,  \* for each ballot
          register,      \* T's decision: "none", "commit", "irrevocable" or "abandon"
          hasAccepts,    \* the coordinator has a quorum of accepts
          votes,         \* the replicas that have acknowledged T's change, or voted for it
          deliveries,    \* those and the replicas whose acknowledgement is no proof
          written,       \* the value that each attempt commits; {} until it is known
          isExpired      \* the second watermark has passed T's ID

ballotVariables == <<promises, proposals, accepts>>
attemptVariables == <<register, hasAccepts, votes, deliveries, written, isExpired>>

None == -2
Kept == -1
Version(value) == Cardinality(value)
EmptyRow == [value |-> {}, lock |-> 0, promised |-> 0, ballot |-> 0, accepted |-> None,
             chosen |-> FALSE]
ReadLock == 1
WriteLock == 2
DeleteRegister(row) == [EmptyRow EXCEPT !.value = row.value, !.lock = row.lock]

Init ==
  /\ rows = [r \in Replicas |-> [EmptyRow EXCEPT !.lock = IF r[1] = 1 THEN ReadLock ELSE 0]]
  /\ serving = ReplicasOf(1)
  /\ promises = [b \in Ballots |-> {}]
  /\ proposals = [b \in Ballots |-> None]
  /\ accepts = [b \in Ballots |-> {}]
  /\ register = "none" /\ hasAccepts = FALSE /\ votes = {} /\ deliveries = {}
  /\ isExpired = FALSE
  /\ written = [t |-> IF Mode = "shared" THEN {} ELSE {"t"}, u |-> {}]

IsFork(r) == r[1] = 2 /\ Event = "fork"
IsRevived(r) == r[1] = 2 /\ Event = "revival"
IsCommitted == (hasAccepts /\ (Mode = "written" => HasQuorum(votes))) \/ register \in {"irrevocable", "overturned"}
IsAbandoned == register \in {"abandon", "overturned"}
IsBrokenAt(row, version) == row.chosen /\ row.accepted \in 0..version
Excludes(row) == IsBrokenAt(row, IF Weakening = "BreakIgnoresVersion" THEN 2 ELSE 0)

(* The version that T would write is U's, which shows a break that the survivor has missed. *)
HasRivalVersion(r) == IsRevived(r) /\ rows[r].value = {"u"}

EndObsoleteLock(row) ==
  IF \/ IsBrokenAt(row, IF Weakening = "EndLockWithoutVersion" THEN 2 ELSE Version(row.value))
     \/ row.lock = WriteLock /\ IF Mode = "shared" THEN "t" \in row.value ELSE row.value # {}
  THEN [row EXCEPT !.lock = 0] ELSE row

SetRow(r, row) == rows' = [rows EXCEPT ![r] = EndObsoleteLock(row)]
GetNewest(values) == CHOOSE v \in values : \A other \in values : Version(v) >= Version(other)

MergeRows(sources) ==
  LET Rank(row) == row.ballot + IF row.chosen THEN 10 ELSE 0
      highest == CHOOSE row \in sources : \A other \in sources : Rank(row) >= Rank(other)
      merged == [highest EXCEPT !.value = GetNewest({row.value : row \in sources}),
                                !.lock = Max({row.lock : row \in sources}),
                                !.promised = Max({row.promised : row \in sources})]
  IN IF Weakening = "MergeDropsRegisters" THEN DeleteRegister(merged) ELSE EndObsoleteLock(merged)

---- (* The break register *)

(* A ballot stays on its branch; the highest one is the fork's. *)
Answers(r, b) ==
  /\ ~isExpired /\ ~IsRevived(r)
  /\ Event = "fork" => (IsFork(r) <=> b = Max(Ballots))

Promise(r, b) ==
  /\ Answers(r, b) /\ rows[r].promised <= b /\ ~rows[r].chosen
  /\ SetRow(r, [rows[r] EXCEPT !.promised = b])
  /\ \/ UNCHANGED ballotVariables
     \/ /\ proposals[b] = None /\ \A reply \in promises[b] : reply.replica # r
        /\ LET row == rows[r]
               replies == promises[b] \cup
                 {[replica |-> r, ballot |-> row.ballot,
                   value |-> IF row.ballot > 0 THEN row.accepted
                             ELSE IF row.lock = WriteLock /\ Weakening # "PromiseOmitsChange" THEN Kept
                             ELSE Version(row.value)]}
               highest == CHOOSE reply \in replies : \A other \in replies : reply.ballot >= other.ballot
               values == {reply.value : reply \in replies}
               keepsLock == Kept \in values \/ (IsFork(r) /\ Weakening # "BreakOlderBranch")
           IN IF HasQuorum({reply.replica : reply \in replies})
              THEN /\ \E value \in IF highest.ballot > 0 THEN {highest.value}
                                   ELSE IF keepsLock THEN {Kept} ELSE {Kept, Max(values)} :
                        proposals' = [proposals EXCEPT ![b] = value]
                   /\ promises' = [promises EXCEPT ![b] = {}]
                   /\ accepts' = [accepts EXCEPT ![b] = IF Weakening = "BreakWithoutAccepts" THEN Replicas ELSE @]
              ELSE promises' = [promises EXCEPT ![b] = replies] /\ UNCHANGED <<proposals, accepts>>

AcceptValue(row, b) == [row EXCEPT !.promised = Max({@, b}), !.ballot = b, !.accepted = proposals[b]]

Accept(r, b) ==
  /\ Answers(r, b) /\ proposals[b] # None /\ rows[r].promised <= b /\ ~rows[r].chosen
  /\ SetRow(r, AcceptValue(rows[r], b))
  /\ accepts' = [accepts EXCEPT ![b] = AddReply(@, r)]
  /\ UNCHANGED <<promises, proposals>>

Learn(r, b) ==
  /\ Answers(r, b) /\ HasQuorum(accepts[b]) /\ ~rows[r].chosen
  /\ SetRow(r, [AcceptValue(rows[r], b) EXCEPT !.chosen = TRUE])
  /\ UNCHANGED ballotVariables

(* An owner that learns of the outcome. It remembers none, so any request may follow. *)
Settle(r) ==
  LET row == rows[r]
      isDeleted ==
        \/ isExpired
        \/ IsAbandoned /\ Weakening = "DeleteAfterAbandon"
        \/ IsCommitted /\ Weakening = "DeleteAfterCommit"
        \/ row.lock = 0 /\ Weakening = "RegisterEndsWithLock"
        \/ row.ballot = 0 /\ Weakening = "RestartLosesPromise"
  IN \/ isDeleted /\ SetRow(r, DeleteRegister(row))
     \/ (IsAbandoned \/ (IsCommitted /\ "t" \in row.value)) /\ SetRow(r, [row EXCEPT !.lock = 0])

Install(r) ==
  \E value \in (IF IsRevived(r) THEN {} ELSE {written.u}) \cup IF IsCommitted THEN {written.t} ELSE {} :
    Version(value) > Version(rows[r].value) /\ SetRow(r, [rows[r] EXCEPT !.value = value])

MergeCoOwner(r) ==
  Event = "resumption" /\ \E source \in serving : SetRow(r, MergeRows({rows[r], rows[source]}))

---- (* The attempts *)

Vote(r) ==
  LET row == rows[r]
      isUndecided == row.promised > 0 /\ ~row.chosen /\ Weakening # "VoteAfterPromise"
      isProof == /\ ~(IsFork(r) \/ IsRevived(r)) \/ Weakening = "LaterBranchProves"
                 /\ row.promised = 0 \/ Mode # "written" \/ Weakening = "KeptLockProves"
  IN /\ ~isExpired \/ Weakening = "WriteBelowWatermark"
     /\ ~isUndecided \/ IsRevived(r)
     \* A revived shard takes a stored proposal's write only with evidence of its commit.
     /\ IsRevived(r) /\ Mode = "written" => IsCommitted \/ Weakening = "TakeRevocableWrite"
     /\ IF Mode = "written" THEN ~Excludes(row) ELSE ~IsBrokenAt(row, 2)
     /\ Mode = "voted" => row.value = {}
     /\ SetRow(r, [row EXCEPT !.lock = WriteLock])
     /\ votes' = IF isProof THEN AddReply(votes, r) ELSE votes
     /\ deliveries' = AddReply(deliveries, r)
     /\ written' = IF written.t = {} /\ HasQuorum(votes')
                   THEN [written EXCEPT !.t = written.u \cup {"t"}] ELSE written
     /\ UNCHANGED <<register, hasAccepts, isExpired>>

CommitRival(quorum) ==
  /\ written.u = {} /\ quorum \subseteq serving
  /\ \A r \in quorum : rows[r].lock = 0 /\ ~IsFork(r) /\ ~IsRevived(r)
  /\ written' = [written EXCEPT !.u = GetNewest({rows[r].value : r \in quorum}) \cup {"u"}]
  /\ rows' = [r \in Replicas |-> IF r \in quorum THEN [rows[r] EXCEPT !.value = written'.u] ELSE rows[r]]
  /\ UNCHANGED <<register, hasAccepts, votes, deliveries, isExpired>>

(* A recovery may have the refusal from any owner that has ever known the break. *)
HasExcludingBreak ==
  \E b \in Ballots : Excludes([chosen |-> HasQuorum(accepts[b]), accepted |-> proposals[b]])

Decide ==
  /\ \/ register = "none" /\ register' = "abandon"
     \/ /\ register = "none" /\ register' = "commit"
        /\ Mode = "written" \/ HasQuorum(votes) \/ Weakening = "AcceptBeforeVotes"
     \/ /\ register = "commit"
        /\ Mode = "written" /\ HasExcludingBreak
        /\ register' = IF Weakening = "RecoveryIgnoresBreak" THEN "irrevocable" ELSE "abandon"
     \/ /\ register = "irrevocable" /\ HasExcludingBreak /\ Weakening = "OverturnIrrevocable"
        /\ register' = "overturned"
     \/ register = "commit" /\ HasQuorum(deliveries) /\ deliveries # votes /\ register' = "irrevocable"
  /\ hasAccepts' = (hasAccepts \/ register' = "commit")
  /\ UNCHANGED <<rows, votes, deliveries, written, isExpired>>

Expire ==
  /\ \E quorum \in Quorums : quorum \subseteq serving /\ \A r \in quorum : rows[r].lock = 0
  /\ IsCommitted \/ IsAbandoned
  /\ isExpired' = TRUE
  /\ UNCHANGED <<rows, register, hasAccepts, votes, deliveries, written>>

---- (* Epoch 2 *)

StartEpoch ==
  /\ GetEpoch(serving) < MaxEpoch
  /\ CASE Event = "handoff" ->
            \E result \in GetHandoffResults(rows, serving, MergeRows, EmptyRow) :
              rows' = result.rows /\ serving' = result.serving
       [] Event = "revival" ->
            /\ \E survivor \in serving :
                 rows' = [r \in Replicas |-> IF r[1] = 2 THEN rows[survivor] ELSE EmptyRow]
            /\ serving' = ReplicasOf(2)
       [] OTHER ->
            /\ rows' = [r \in Replicas |-> IF r[1] = 2 THEN MergeRows({rows[s] : s \in serving}) ELSE rows[r]]
            /\ serving' = Replicas

Next ==
  \/ /\ \E r \in serving, b \in Ballots : Promise(r, b) \/ Accept(r, b) \/ Learn(r, b)
     /\ UNCHANGED <<serving, attemptVariables>>
  \/ /\ \E r \in serving : Settle(r) \/ Install(r) \/ MergeCoOwner(r)
     /\ UNCHANGED <<serving, attemptVariables, ballotVariables>>
  \/ /\ \/ \E r \in serving : Vote(r)
        \/ \E quorum \in Quorums : CommitRival(quorum)
        \/ Decide \/ Expire
     /\ UNCHANGED <<serving, ballotVariables>>
  \/ StartEpoch /\ UNCHANGED <<attemptVariables, ballotVariables>>

(* An attempt that is abandoned without a quorum of accepts can violate nothing. *)
MayCommit == IsAbandoned => hasAccepts

(* A fork's bounds omit the rival, the watermark and the installation of values. *)
HasOnlyLocks == MayCommit /\ ~isExpired /\ \A r \in Replicas : rows[r].value = {}

----

OneOutcome == ~(IsCommitted /\ IsAbandoned)

NoLostUpdate == IsCommitted /\ written.u # {} => {"t", "u"} \in {written.t, written.u}

SurvivingRivalExcludesCommit == IsCommitted => \A r \in serving : ~HasRivalVersion(r)

(* A fork may choose any break that was ever proposed, and make a recovery abandon T. *)
ProposedBreakExcludesProof ==
  Mode = "written" /\ HasQuorum(votes) => \A b \in Ballots : proposals[b] # 0

CommitIsDurable ==
  IsCommitted =>
    HasQuorum({r \in ReplicasOf(GetEpoch(serving)) : rows[r].lock = WriteLock \/ "t" \in rows[r].value})
=============================================================================
