------------------------------ MODULE Ordering ------------------------------
(* The order of commits across three keys, against real time. Each key's     *)
(* quorum acts as one owner, and a coordinator's clock may show any time.    *)
(* An attempt that would be abandoned takes no further step.                 *)
EXTENDS Integers, FiniteSets, TLC

CONSTANTS
  Attempts,      \* a subset of DOMAIN KeysOf
  SharedKeys,    \* the keys that get guarded updates; the others get version-checked writes
  Appends,       \* whether the guarded updates are appends, which wait for earlier ones, or adds
  RisingClocks,  \* whether t0 is fixed to Rank, the order that a cycle through all attempts needs
  Raisers,       \* the attempts that may confirm above the lowest timestamp that their grants permit
  FloorAttempts, \* the attempts that may check and raise the floor
  MaxTimestamp,
  Weakening      \* "None", or the name of the one rule to break

KeysOf == [x |-> {"x"}, y |-> {"y"}, xy |-> {"x", "y"}, yx |-> {"x", "y"}, yz |-> {"y", "z"}, z |-> {"z"}]

(* Stands for the attempt ID, which orders equal timestamps. *)
Rank == [z |-> 1, y |-> 1, yz |-> 2, yx |-> 2, xy |-> 3, x |-> 4]

VARIABLES
  phase,      \* by attempt: "new", "locking", "confirming" or "committed"
  t0,         \* by attempt: the timestamp of its first round, or 0 once it cannot commit at that
  timestamp,  \* by attempt: the timestamp of its last round, or of its commit
  locks,      \* by attempt and key
  ordered,    \* by attempt: the keys that confirmed timestamp with no unready append before it
  unblocked,  \* by attempt: the keys that confirmed timestamp with no append to wait for
  floor,      \* the floor register, whose quorum acts as one owner
  floorStep,  \* by attempt: "none", "announced", or "checked" at its current timestamp
  realTime    \* <<a, b>> if a committed before b started

vars == <<phase, t0, timestamp, locks, ordered, unblocked, floor, floorStep, realTime>>

Max(numbers) == CHOOSE n \in numbers : \A m \in numbers : n >= m

(* ordered and unblocked: what a vote of the first round has reported. *)
(* unorderedKeys: those that the latest confirmation named. *)
NoLock == [minTimestamp |-> 0, maxTimestamp |-> 0, grantTimestamp |-> 0, ordered |-> FALSE, unblocked |-> FALSE,
           ready |-> FALSE, unorderedKeys |-> {}, checksFloor |-> FALSE]

Committed == {a \in Attempts : phase[a] = "committed"}
GetHolders(k) == {a \in Attempts : k \in KeysOf[a] /\ locks[a][k] # NoLock}
GetAppendKeys(a) == IF Appends THEN KeysOf[a] \cap SharedKeys ELSE {}
GetOtherKeys(a) == IF GetAppendKeys(a) = {} THEN {} ELSE KeysOf[a] \ GetAppendKeys(a)
NeedsOtherGrants(a) == ~(GetOtherKeys(a) \subseteq ordered[a]) /\ Weakening # "ReadyBeforeOtherGrants"
HasAllLocks(a) == phase[a] \in {"locking", "confirming"} /\ \A k \in KeysOf[a] : a \in GetHolders(k)

Precedes(a, aTimestamp, b, bTimestamp) == aTimestamp < bTimestamp \/ (aTimestamp = bTimestamp /\ Rank[a] < Rank[b])

GetUnreadyAppends(a, k, t) ==
  {b \in GetHolders(k) \ (Committed \cup {a}) :
     LET lowest == IF Weakening = "OrderByHighestOffer" THEN locks[b][k].maxTimestamp
                   ELSE locks[b][k].minTimestamp
     IN /\ k \in GetAppendKeys(a) /\ Weakening # "AppendDoesNotWait"
        /\ ~locks[b][k].ready /\ Precedes(b, lowest, a, t)}

FollowsUnreadyAppend(a, k, t) == GetUnreadyAppends(a, k, t) # {}

(* An attempt passes an unready append if it checks all of that one's unordered keys itself. *)
GetBlockingAppends(a, k, t) ==
  {b \in GetUnreadyAppends(a, k, t) :
    \/ locks[b][k].unorderedKeys = {}
    \/ ~(locks[b][k].unorderedKeys \subseteq GetAppendKeys(a)) /\ Weakening # "PassIgnoresOtherKeys"}

IsBlocked(a, k, t) == GetBlockingAppends(a, k, t) # {}

Init ==
  /\ phase = [a \in Attempts |-> "new"]
  /\ t0 = [a \in Attempts |-> 0]
  /\ timestamp = t0
  /\ locks = [a \in Attempts |-> [k \in KeysOf[a] |-> NoLock]]
  /\ ordered = [a \in Attempts |-> {}]
  /\ unblocked = ordered
  /\ floor = 0
  /\ floorStep = [a \in Attempts |-> "none"]
  /\ realTime = {}

Start(a) ==
  /\ phase[a] = "new"
  /\ phase' = [phase EXCEPT ![a] = "locking"]
  /\ \E t \in IF RisingClocks THEN {Rank[a]} ELSE 1..MaxTimestamp :
       t0' = [t0 EXCEPT ![a] = t] /\ timestamp' = [timestamp EXCEPT ![a] = t]
  /\ realTime' = realTime \cup {<<b, a>> : b \in Committed}
  /\ UNCHANGED <<locks, ordered, unblocked>>

Grant(a, k) ==
  /\ phase[a] = "locking" /\ a \notin GetHolders(k)
  /\ k \in SharedKeys \/ GetHolders(k) \subseteq Committed
  /\ LET others == IF Weakening = "GrantIgnoresOtherTimestamps" THEN {} ELSE GetHolders(k)
         grantTimestamp == Max({t0[a]} \cup {1 + locks[b][k].maxTimestamp : b \in others})
     IN locks' = [locks EXCEPT ![a][k] =
          [minTimestamp |-> t0[a], maxTimestamp |-> t0[a], grantTimestamp |-> grantTimestamp,
           ordered |-> grantTimestamp = t0[a] /\ ~FollowsUnreadyAppend(a, k, t0[a]),
           unblocked |-> grantTimestamp = t0[a] /\ ~IsBlocked(a, k, t0[a]),
           ready |-> FALSE, unorderedKeys |-> {}, checksFloor |-> FALSE]]
  /\ UNCHANGED <<phase, t0, timestamp, ordered, unblocked, realTime>>

(* Starts a confirmation round, or repeats it with a higher timestamp. *)
Confirm(a, t) ==
  /\ HasAllLocks(a)
  /\ phase[a] = "locking" \/ t > timestamp[a]
  /\ LET lowest == Max({locks[a][k].grantTimestamp : k \in KeysOf[a]})
     IN t = lowest \/ (t > lowest /\ a \in Raisers)
  /\ \/ Cardinality(GetAppendKeys(a)) <= 1 \/ ordered[a] \cap GetAppendKeys(a) = {}
     \/ Weakening = "RaiseTimestampAfterReady"
  /\ GetOtherKeys(a) = {} \/ NeedsOtherGrants(a) \/ Weakening \in {"ReadyBeforeOtherGrants", "RaiseTimestampAfterReady"}
  /\ phase' = [phase EXCEPT ![a] = "confirming"]
  /\ timestamp' = [timestamp EXCEPT ![a] = t]
  /\ ordered' = [ordered EXCEPT ![a] = {k \in KeysOf[a] : t = t0[a] /\ locks[a][k].ordered}]
  /\ unblocked' = [unblocked EXCEPT ![a] = {k \in KeysOf[a] : t = t0[a] /\ locks[a][k].unblocked}]
  /\ UNCHANGED <<t0, locks, realTime>>

(* The coordinator has not proposed t0, and never will. *)
RuleOutFirstRound(a) ==
  /\ phase[a] = "confirming" /\ 0 < t0[a] /\ t0[a] < timestamp[a]
  /\ t0' = [t0 EXCEPT ![a] = 0]
  /\ UNCHANGED <<phase, timestamp, locks, ordered, unblocked, realTime>>

IsReady(a, k) ==
  /\ k \in GetAppendKeys(a) /\ ~NeedsOtherGrants(a)
  /\ GetAppendKeys(a) \ {k} \subseteq ordered[a] \/ Weakening = "ReadyIgnoresOtherKeys"

(* A confirmation request arrives. Its vote may be lost, which matters only with an append and another key. *)
Vote(a, k) ==
  /\ phase[a] = "confirming"
  /\ locks' = [locks EXCEPT ![a][k].maxTimestamp = timestamp[a], ![a][k].ready = @ \/ IsReady(a, k),
                            ![a][k].checksFloor = floorStep[a] # "none",
                            ![a][k].minTimestamp = IF t0[a] = 0 THEN timestamp[a] ELSE @,
                            ![a][k].unorderedKeys = IF IsReady(a, k) \/ NeedsOtherGrants(a) THEN {}
                                                     ELSE GetAppendKeys(a) \ ordered[a]]
  /\ \/ /\ Cardinality(GetAppendKeys(a)) > 1 \/ k \in GetOtherKeys(a) \/ IsBlocked(a, k, timestamp[a])
        /\ UNCHANGED <<ordered, unblocked>>
     \/ /\ ~IsBlocked(a, k, timestamp[a])
        /\ unblocked' = [unblocked EXCEPT ![a] = @ \cup {k}]
        /\ ordered' = [ordered EXCEPT ![a] = IF FollowsUnreadyAppend(a, k, timestamp[a]) THEN @ ELSE @ \cup {k}]
  /\ UNCHANGED <<phase, t0, timestamp, realTime>>

(* Of a committed attempt only the commit timestamp matters, which merges equivalent states. *)
CommitAt(a, t) ==
  /\ phase' = [phase EXCEPT ![a] = "committed"]
  /\ t0' = [t0 EXCEPT ![a] = 0]
  /\ timestamp' = [timestamp EXCEPT ![a] = t]
  /\ locks' = [locks EXCEPT ![a] = [k \in KeysOf[a] |-> [NoLock EXCEPT !.maxTimestamp = t]]]
  /\ ordered' = [ordered EXCEPT ![a] = {}]
  /\ unblocked' = [unblocked EXCEPT ![a] = {}]
  /\ UNCHANGED realTime

CommitConfirmed(a) ==
  /\ phase[a] = "confirming" /\ unblocked[a] = KeysOf[a]
  /\ floorStep[a] # "announced" \/ Weakening = "CommitWithoutFloorCheck"
  /\ CommitAt(a, timestamp[a])

(* Backups commit at t0, even during a confirmation. Owners vote again when an append's wait ends. *)
CommitFirstRound(a) ==
  /\ HasAllLocks(a)
  /\ floorStep[a] = "none" \/ Weakening = "FloorWithBackups"
  /\ \A k \in KeysOf[a] :
       /\ locks[a][k].grantTimestamp = t0[a]
       /\ locks[a][k].unblocked \/ ~IsBlocked(a, k, t0[a])
  /\ CommitAt(a, t0[a])

(* From now on the attempt commits only after a floor check, and its confirmations say so. *)
AnnounceFloorCheck(a) ==
  /\ a \in FloorAttempts /\ phase[a] = "confirming" /\ floorStep[a] = "none"
  /\ floorStep' = [floorStep EXCEPT ![a] = "announced"]
  /\ UNCHANGED <<phase, t0, timestamp, locks, ordered, unblocked, floor, realTime>>

(* A later lock can make a key fail this condition again, but that lock is granted above the timestamp. *)
FollowsOnlyCheckingAppends(a, k) ==
  \A b \in GetBlockingAppends(a, k, timestamp[a]) :
    locks[b][k].checksFloor \/ locks[b][k].grantTimestamp > timestamp[a]

CheckFloor(a) ==
  /\ phase[a] = "confirming" /\ floorStep[a] = "announced" /\ floor < timestamp[a]
  /\ \A k \in KeysOf[a] :
       /\ locks[a][k].maxTimestamp = timestamp[a]
       /\ k \in unblocked[a] \/ FollowsOnlyCheckingAppends(a, k) \/ Weakening = "FloorPassesEveryAppend"
  /\ floorStep' = [floorStep EXCEPT ![a] = "checked"]
  /\ UNCHANGED <<phase, t0, timestamp, locks, ordered, unblocked, floor, realTime>>

RaiseFloor(a) ==
  /\ phase[a] = "confirming" /\ floorStep[a] = "checked"
  /\ floor' = IF Weakening = "PassWithoutRaisingFloor" THEN floor ELSE Max({floor, timestamp[a]})
  /\ ordered' = [ordered EXCEPT ![a] = KeysOf[a]]
  /\ unblocked' = [unblocked EXCEPT ![a] = KeysOf[a]]
  /\ UNCHANGED <<phase, t0, timestamp, locks, floorStep, realTime>>

(* A check holds for one timestamp. *)
GetNextFloorStep(a) ==
  IF phase'[a] = "committed" THEN "none"
  ELSE IF floorStep[a] = "checked" /\ timestamp'[a] > timestamp[a] THEN "announced"
  ELSE floorStep[a]

Next ==
  \E a \in Attempts :
    \/ AnnounceFloorCheck(a) \/ CheckFloor(a) \/ RaiseFloor(a)
    \/ /\ \/ Start(a) \/ CommitConfirmed(a) \/ CommitFirstRound(a) \/ RuleOutFirstRound(a)
          \/ \E t \in 1..MaxTimestamp : Confirm(a, t)
          \/ \E k \in KeysOf[a] : Grant(a, k) \/ Vote(a, k)
       /\ floorStep' = [floorStep EXCEPT ![a] = GetNextFloorStep(a)]
       /\ UNCHANGED floor

VersionOrder ==
  {pair \in Committed \X Committed :
     KeysOf[pair[1]] \cap KeysOf[pair[2]] # {} /\ Precedes(pair[1], timestamp[pair[1]], pair[2], timestamp[pair[2]])}

IsAcyclic(edges) ==
  \A subset \in SUBSET Committed \ {{}} : \E a \in subset : \A b \in subset : <<b, a>> \notin edges

StrictlySerializable == IsAcyclic(VersionOrder \cup realTime)

(* A read starts at the highest maxTimestamp of its key, and must include an attempt that a commit has passed. *)
ReadsIncludePassedAttempts ==
  \A a \in Attempts \ Committed, b \in Committed :
    (/\ floorStep[a] = "announced" => floor < timestamp[a]
     /\ phase[a] = "confirming" /\ GetAppendKeys(a) \cap KeysOf[b] # {}
     /\ Precedes(a, timestamp[a], b, timestamp[b]))
    => \A k \in GetOtherKeys(a) : locks[a][k].maxTimestamp = timestamp[a]

(* Two transactions with a key in common are never ordered against real time. *)
CommonKeyFollowsRealTime == \A pair \in realTime : <<pair[2], pair[1]>> \notin VersionOrder
=============================================================================
