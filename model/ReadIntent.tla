----------------------------- MODULE ReadIntent -----------------------------
(* A snapshot among the appends of Ordering.tla. Its intents make later      *)
(* appends on its keys use the floor, and then stand in for its validation.  *)
EXTENDS Ordering

CONSTANTS
  ReadKeys,
  ReadClock,    \* the lowest timestamp of the read
  ExpiringKeys  \* the keys whose intents may end at any time

VARIABLES
  readStep,      \* "new", "installing", "awaiting", "checked", "validating" or "done"
  readTimestamp,
  intents,       \* by key: the timestamp above which the intent delays appends, or NoIntent or Ended
  markedKeys,    \* the keys whose read mark is readTimestamp
  answeredKeys,  \* the keys that have answered the current step
  predecessors,  \* the attempts that committed before the read started
  successors     \* the attempts that started after the read ended

readVars == <<readStep, readTimestamp, intents, markedKeys, answeredKeys, predecessors, successors>>

NoIntent == -1
Ended == -2

GetLatestTimestamp(k) == Max({0} \cup {locks[a][k].maxTimestamp : a \in GetHolders(k)})

FollowsReadIntent(a, k, t) ==
  /\ k \in ReadKeys /\ a \in FloorAttempts /\ 0 <= intents[k] /\ intents[k] < t
  /\ Weakening # "IntentDelaysNoAppend"

GetIntentMark(k) == IF k \in markedKeys THEN readTimestamp ELSE 0

GetEarlierLocks(k) ==
  {a \in GetHolders(k) \ Committed : Max({locks[a][k].minTimestamp, locks[a][k].grantTimestamp}) <= readTimestamp}

IntentInit ==
  /\ Init /\ readStep = "new" /\ readTimestamp = 0 /\ intents = [k \in ReadKeys |-> NoIntent]
  /\ markedKeys = {} /\ answeredKeys = {} /\ predecessors = {} /\ successors = {}

StartRead ==
  /\ readStep = "new" /\ readStep' = "installing" /\ predecessors' = Committed
  /\ UNCHANGED <<readTimestamp, intents, markedKeys, answeredKeys>>

InstallIntent(k) ==
  /\ readStep = "installing" /\ intents[k] = NoIntent
  /\ intents' = [intents EXCEPT ![k] = GetLatestTimestamp(k)]
  /\ readTimestamp' = Max({readTimestamp, GetLatestTimestamp(k)})
  /\ UNCHANGED <<readStep, markedKeys, answeredKeys, predecessors>>

ChooseTimestamp ==
  /\ readStep = "installing" /\ \A k \in ReadKeys : intents[k] # NoIntent
  /\ readStep' = "awaiting" /\ readTimestamp' = Max({readTimestamp, ReadClock})
  /\ UNCHANGED <<intents, markedKeys, answeredKeys, predecessors>>

RaiseMark(k) ==
  /\ readStep = "awaiting" /\ markedKeys' = markedKeys \cup {k}
  /\ intents' = [intents EXCEPT ![k] = IF @ = Ended THEN @ ELSE readTimestamp]
  /\ UNCHANGED <<readStep, readTimestamp, answeredKeys, predecessors>>

AwaitAnnouncements(k) ==
  /\ readStep = "awaiting" /\ k \in markedKeys
  /\ \/ \A a \in GetEarlierLocks(k) : locks[a][k].ready \/ locks[a][k].checksFloor
     \/ Weakening = "CheckBeforeAnnouncements"
  /\ answeredKeys' = answeredKeys \cup {k}
  /\ UNCHANGED <<readStep, readTimestamp, intents, markedKeys, predecessors>>

CheckReadFloor ==
  /\ readStep = "awaiting" /\ answeredKeys = ReadKeys
  /\ floor <= readTimestamp \/ Weakening = "ReadWithoutFloorCheck"
  /\ readStep' = "checked" /\ answeredKeys' = {}
  /\ UNCHANGED <<readTimestamp, intents, markedKeys, predecessors>>

ReadRecords ==
  /\ readStep = "checked" /\ readStep' = "validating"
  /\ \A k \in ReadKeys : GetEarlierLocks(k) = {}
  /\ UNCHANGED <<readTimestamp, intents, markedKeys, answeredKeys, predecessors>>

ValidateIntent(k) ==
  /\ readStep = "validating"
  /\ intents[k] # Ended \/ GetLatestTimestamp(k) <= readTimestamp \/ Weakening = "EndedIntentValidates"
  /\ answeredKeys' = answeredKeys \cup {k}
  /\ readStep' = IF answeredKeys' = ReadKeys THEN "done" ELSE readStep
  /\ intents' = [intents EXCEPT ![k] = Ended]
  /\ UNCHANGED <<readTimestamp, markedKeys, predecessors>>

(* An expiry, a handoff or a restart. *)
EndIntent(k) ==
  /\ k \in ExpiringKeys /\ intents[k] >= 0 /\ intents' = [intents EXCEPT ![k] = Ended]
  /\ UNCHANGED <<readStep, readTimestamp, markedKeys, answeredKeys, predecessors>>

(* An attempt that cannot use the floor is not delayed, and its votes end the intent. *)
AttemptStep ==
  /\ Next
  /\ intents' = [k \in ReadKeys |->
       IF /\ intents[k] >= 0 /\ Weakening # "OtherWriteKeepsIntent"
          /\ \E a \in Attempts \ FloorAttempts :
               k \in KeysOf[a] /\ locks'[a][k].maxTimestamp > Max({intents[k], locks[a][k].maxTimestamp})
       THEN Ended ELSE intents[k]]
  /\ successors' = successors \cup {a \in Attempts : readStep = "done" /\ phase[a] = "new" /\ phase'[a] # "new"}
  /\ UNCHANGED <<readStep, readTimestamp, markedKeys, answeredKeys, predecessors>>

ReadStep ==
  /\ \/ StartRead \/ ChooseTimestamp \/ CheckReadFloor \/ ReadRecords
     \/ \E k \in ReadKeys : InstallIntent(k) \/ RaiseMark(k) \/ AwaitAnnouncements(k) \/ ValidateIntent(k) \/ EndIntent(k)
  /\ UNCHANGED <<vars, successors>>

IntentNext == AttemptStep \/ ReadStep

ReadEdges ==
  {IF timestamp[a] <= readTimestamp THEN <<a, "read">> ELSE <<"read", a>> :
     a \in {b \in Committed : KeysOf[b] \cap ReadKeys # {}}}
  \cup {<<a, "read">> : a \in predecessors} \cup {<<"read", a>> : a \in successors}

SnapshotClosesNoCycle ==
  readStep = "done" =>
    LET edges == VersionOrder \cup realTime \cup ReadEdges
    IN \A subset \in SUBSET (Committed \cup {"read"}) \ {{}} : \E a \in subset : \A b \in subset : <<b, a>> \notin edges
=============================================================================
