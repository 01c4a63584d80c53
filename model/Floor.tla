-------------------------------- MODULE Floor --------------------------------
(* One key's owners during a floor round. An append at FloorTimestamp has    *)
(* passed an earlier one, which is still collecting its locks on this key.   *)
(* A call that starts after the floor round must not be ordered before the   *)
(* earlier append. Requests arrive in any order, and clocks show any time.   *)
EXTENDS Integers, FiniteSets, TLC

CONSTANTS
  Owners,
  Weakening  \* "None", or the name of the one rule to break

EarlierTimestamp == 2
FloorTimestamp == 3
Timestamps == 1..4

Symmetry == Permutations(Owners)
Max(numbers) == CHOOSE n \in numbers : \A m \in numbers : n >= m
IsQuorum(owners) == 2 * Cardinality(owners) > Cardinality(Owners)

VARIABLES
  floors,        \* by owner: the floor, which a snapshot's freshness check also reports
  marks,         \* by owner: the read mark of the key
  earlierGrants, \* by owner: the lowest timestamp that the earlier append's lock permits, or 0
  call,          \* "none", or the later call: "append", "snapshot", or "function", which reads and declines
  callTimestamp, \* from the call's clock: its first timestamp, or its read bound
  replies        \* by owner: 0, or the lowest timestamp that its reply permits the call

vars == <<floors, marks, earlierGrants, call, callTimestamp, replies>>

Init ==
  /\ floors = [o \in Owners |-> 0]
  /\ marks = floors /\ earlierGrants = floors /\ replies = floors
  /\ call = "none" /\ callTimestamp = 0

RaiseFloor(o) ==
  /\ floors' = [floors EXCEPT ![o] = FloorTimestamp]
  /\ marks' = [marks EXCEPT ![o] = Max({@, FloorTimestamp})]
  /\ UNCHANGED <<earlierGrants, call, callTimestamp, replies>>

GrantEarlierAppend(o) ==
  /\ earlierGrants[o] = 0
  /\ earlierGrants' = [earlierGrants EXCEPT ![o] = Max({EarlierTimestamp, marks[o] + 1})]
  /\ UNCHANGED <<floors, marks, call, callTimestamp, replies>>

IsFloorRoundComplete ==
  LET raised == {o \in Owners : floors[o] = FloorTimestamp}
  IN IF Weakening = "FloorAtQuorum" THEN IsQuorum(raised) ELSE raised = Owners

StartCall ==
  /\ call = "none" /\ IsFloorRoundComplete
  /\ call' \in {"append", "snapshot", "function"} /\ callTimestamp' \in Timestamps
  /\ UNCHANGED <<floors, marks, earlierGrants, replies>>

(* Only the replies to a read that lack the earlier append are steps. With its lock, the read waits for the outcome. *)
AnswerCall(o) ==
  /\ call # "none" /\ replies[o] = 0
  /\ call = "function" => earlierGrants[o] = 0
  /\ call = "snapshot" => /\ earlierGrants[o] = 0
                          /\ floors[o] <= callTimestamp
  /\ LET lockTimestamp == IF earlierGrants[o] = 0 THEN 0 ELSE EarlierTimestamp
         timestamp == IF call = "append" THEN Max({callTimestamp, marks[o] + 1, lockTimestamp + 1}) ELSE callTimestamp
     IN replies' = [replies EXCEPT ![o] = timestamp]
  /\ marks' = [marks EXCEPT ![o] = Max({@, callTimestamp})]
  /\ UNCHANGED <<floors, earlierGrants, call, callTimestamp>>

Next == StartCall \/ \E o \in Owners : RaiseFloor(o) \/ GrantEarlierAppend(o) \/ AnswerCall(o)

MayCommitBelowFloor == IsQuorum({o \in Owners : earlierGrants[o] = EarlierTimestamp})

(* A read has missed the earlier append, or an append may commit at or below it. *)
PrecedesEarlierAppend ==
  IsQuorum({o \in Owners : replies[o] # 0 /\ (call = "append" => replies[o] <= EarlierTimestamp)})

LaterCallFollowsPassedAppend == ~(MayCommitBelowFloor /\ PrecedesEarlierAppend)
=============================================================================
