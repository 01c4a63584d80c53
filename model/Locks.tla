-------------------------------- MODULE Locks --------------------------------
(* Rival attempts with version-checked writes on two keys, each in a shard   *)
(* of its own. The key "r" is a record, or the receipt of a transaction ID   *)
(* that several attempts share. Each attempt has one outcome (Decision.tla). *)
EXTENDS Epochs

CONSTANTS
  Attempts,     \* a subset of DOMAIN ExpectedVersions
  HandoffKeys   \* the keys whose shards may hand off

Keys == {"x", "r"}

ExpectedVersions ==
  [first    |-> [x |-> 0, r |-> 0],
   rival    |-> [x |-> 0, r |-> 0],  \* read the same versions as first
   retry    |-> [x |-> 1, r |-> 0],  \* the ID of first, after reading x again
   resolver |-> [r |-> 0],           \* writes the aborted receipt for that ID
   other    |-> [x |-> 0],           \* two transactions with other IDs
   next     |-> [x |-> 1]]

SameIdAttempts == Attempts \cap {"first", "retry", "resolver"}

KeysOf(a) == DOMAIN ExpectedVersions[a]

VARIABLES
  rows,        \* rows[key][replica]
  serving,     \* serving[key]: the replicas that are active and not sealed
  grants,      \* grants[attempt][key]: who has granted; Replicas once that includes a quorum
  outcome,     \* Undecided, Abandoned or 1 for a commit
  refused      \* whether a client was told that the shared ID is refused

vars == <<rows, serving, grants, outcome, refused>>

Undecided == -1
Abandoned == 0
Committed == {a \in Attempts : outcome[a] > 0}

EmptyRow == [record |-> [version |-> 0], locks |-> {}]
NoGrants == [k \in Keys |-> {}]

(* A committed version above a lock's expected version ends the lock. *)
BuildRow(k, record, locks) ==
  [record |-> record, locks |-> {a \in locks : ExpectedVersions[a][k] >= record.version}]

Init ==
  /\ rows = [k \in Keys |-> [r \in Replicas |-> EmptyRow]]
  /\ serving = [k \in Keys |-> ReplicasOf(1)]
  /\ grants = [a \in Attempts |-> NoGrants]
  /\ outcome = [a \in Attempts |-> Undecided]
  /\ refused = FALSE

(* A request may arrive at any time, also after the outcome. *)
Grant(a, k, r) ==
  /\ rows[k][r].record.version = ExpectedVersions[a][k]
  /\ \/ rows[k][r].locks \subseteq {a}
     \/ Weakening = "GrantMergedLock" /\ a \in rows[k][r].locks
  /\ rows' = [rows EXCEPT ![k][r].locks = @ \cup {a}]
  /\ grants' = IF outcome[a] # Undecided THEN grants
               ELSE [grants EXCEPT ![a][k] = AddReply(@, r)]
  /\ UNCHANGED <<serving, outcome, refused>>

Decide(a, value) ==
  /\ outcome[a] = Undecided
  /\ outcome' = [outcome EXCEPT ![a] = value]
  /\ grants' = [grants EXCEPT ![a] = NoGrants]
  /\ UNCHANGED <<rows, serving, refused>>

Commit(a) ==
  /\ \A k \in KeysOf(a) : HasQuorum(grants[a][k]) \/ (Weakening = "SkipReceiptLock" /\ k = "r")
  /\ Decide(a, 1)

(* The apply message, read repair, or a fetch from a co-owner. *)
Install(a, k, r) ==
  LET record == [version |-> ExpectedVersions[a][k] + 1]
  IN /\ a \in Committed
     /\ record.version > rows[k][r].record.version
     /\ rows' = [rows EXCEPT ![k][r] = BuildRow(k, record, @.locks)]
     /\ UNCHANGED <<serving, grants, outcome, refused>>

DropLock(a, k, r) ==
  /\ outcome[a] = Abandoned \/ Weakening = "ExpiryFreesLock"
  /\ rows' = [rows EXCEPT ![k][r].locks = @ \ {a}]
  /\ UNCHANGED <<serving, grants, outcome, refused>>

IsStale(a, k, r) == rows[k][r].record.version > ExpectedVersions[a][k]

(* A call that reuses an ID reports a refusal only after the aborted receipt commits. *)
ReportRefusal ==
  /\ \/ "resolver" \in Committed
     \/ Weakening = "RefuseOnConflict" /\ "retry" \in Attempts /\ outcome["retry"] = Abandoned
  /\ refused' = TRUE
  /\ UNCHANGED <<rows, serving, grants, outcome>>

HandOff(k) ==
  LET MergeRows(sources) ==
        LET newest == CHOOSE s \in sources : \A t \in sources : s.record.version >= t.record.version
        IN IF Weakening = "OverwriteInsteadOfMerge" THEN newest
           ELSE BuildRow(k, newest.record, UNION {s.locks : s \in sources})
  IN \E result \in GetHandoffResults(rows[k], serving[k], MergeRows, EmptyRow) :
       /\ rows' = [rows EXCEPT ![k] = result.rows]
       /\ serving' = [serving EXCEPT ![k] = result.serving]
       /\ UNCHANGED <<grants, outcome, refused>>

Next ==
  \/ ReportRefusal
  \/ \E k \in HandoffKeys : HandOff(k)
  \/ \E a \in Attempts :
       \/ Commit(a) \/ Decide(a, Abandoned)
       \/ \E k \in KeysOf(a) : \E r \in serving[k] :
            Grant(a, k, r) \/ Install(a, k, r) \/ DropLock(a, k, r)

NoLostUpdate ==
  \A a, b \in Committed :
    a # b /\ "x" \in KeysOf(a) \cap KeysOf(b) => ExpectedVersions[a].x # ExpectedVersions[b].x

AtMostOnce == Cardinality(Committed \cap SameIdAttempts) <= 1

RefusedNeverCommits == refused => Committed \cap SameIdAttempts \subseteq {"resolver"}

(* A quorum of each key's current owners holds the new value, in a lock or installed. *)
CommitIsDurable ==
  \A a \in Committed : \A k \in KeysOf(a) :
    HasQuorum({r \in ReplicasOf(GetEpoch(serving[k])) : a \in rows[k][r].locks \/ IsStale(a, k, r)})
=============================================================================
