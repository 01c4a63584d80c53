------------------------------ MODULE ReadOrder ------------------------------
(* A snapshot of three keys against the real-time order of commits. Each     *)
(* key's quorum acts as one owner, and a coordinator's clock may show any    *)
(* time. The key "b" gets guarded additions, "l" appends, and the others     *)
(* exclusive locks. A read that would repeat stops.                          *)
EXTENDS Integers, FiniteSets, TLC

CONSTANTS
  Attempts,      \* a subset of DOMAIN KeysOf
  ReadKeys,
  MaxTimestamp,
  ValidatesEarly,  \* whether the validation may precede the result, as it does under a barrier
  Weakening      \* "None", or the name of the one rule to break

KeysOf == [x |-> {"x"}, y |-> {"y"}, b |-> {"b"}, xy |-> {"x", "y"}, xb |-> {"x", "b"}, yb |-> {"y", "b"},
           l |-> {"l"}, xl |-> {"x", "l"}, bl |-> {"b", "l"}]
SharedKeys == {"b", "l"}

VARIABLES
  timestamp,  \* by attempt: its commit timestamp, or 0 before its start
  granted,    \* by attempt: the keys that it has locked
  ready,      \* the appends whose timestamp every one of their keys has granted
  committed,
  realTime,   \* <<a, b>> if a committed before b, or a snapshot that precedes b, started
  reader

vars == <<timestamp, granted, ready, committed, realTime, reader>>

(* old: the attempts that an earlier round has seen committed.              *)
(* latest: the keys whose answer needed no outcome from elsewhere.          *)
(* surveyed: the attempts that had committed before the validation.         *)
IdleReader == [timestamp |-> 0, old |-> {}, marked |-> {}, latest |-> {}, validated |-> {}, surveyed |-> {}]

Init ==
  /\ timestamp = [a \in Attempts |-> 0]
  /\ granted = [a \in Attempts |-> {}]
  /\ ready = {}
  /\ committed = {}
  /\ realTime = {}
  /\ reader = IdleReader

GetWriters(k) == {a \in Attempts : k \in granted[a]}
IsAboveRead(a) == timestamp[a] > reader.timestamp

Start(a) ==
  /\ timestamp[a] = 0
  /\ \E t \in 1..MaxTimestamp : timestamp' = [timestamp EXCEPT ![a] = t]
  /\ realTime' = realTime \cup {<<b, a>> : b \in committed}
  /\ UNCHANGED <<granted, committed, reader, ready>>

Grant(a, k) ==
  /\ timestamp[a] > 0 /\ k \notin granted[a]
  /\ k \in SharedKeys \/ GetWriters(k) \subseteq committed
  /\ \A b \in GetWriters(k) : timestamp[b] < timestamp[a]
  /\ k \in reader.marked => IsAboveRead(a)
  /\ granted' = [granted EXCEPT ![a] = @ \cup {k}]
  /\ UNCHANGED <<timestamp, committed, realTime, reader, ready>>

MarkReady(a) ==
  /\ granted[a] = KeysOf[a] /\ "l" \in KeysOf[a]
  /\ ready' = ready \cup {a}
  /\ UNCHANGED <<timestamp, granted, committed, realTime, reader>>

Commit(a) ==
  /\ granted[a] = KeysOf[a]
  /\ "l" \in KeysOf[a] /\ Weakening # "AppendPassesUnready" =>
       {b \in GetWriters("l") : timestamp[b] <= timestamp[a]} \subseteq ready
  /\ committed' = committed \cup {a}
  /\ UNCHANGED <<timestamp, granted, realTime, reader, ready>>

(* Only an early validation can tell this from an attempt that has not started. *)
Abandon(a) ==
  /\ ValidatesEarly /\ a \notin committed \cup ready /\ reader.validated # {}
  /\ granted' = [granted EXCEPT ![a] = {}]
  /\ UNCHANGED <<timestamp, committed, realTime, reader, ready>>

(* Another snapshot follows every commit so far, and passes a read lock of a on some other key. *)
PassReadLock(a) ==
  /\ granted[a] = KeysOf[a] /\ a \notin committed \cup ready /\ (ValidatesEarly \/ "b" \notin KeysOf[a])
  /\ realTime' = realTime \cup {<<b, a>> : b \in committed}
  /\ UNCHANGED <<timestamp, granted, committed, reader, ready>>

StartRead ==
  /\ reader = IdleReader
  /\ \E t \in 1..MaxTimestamp :
       reader' = [reader EXCEPT !.timestamp = t,
                    !.old = {a \in Attempts : \/ a \in committed
                                              \/ granted[a] = KeysOf[a] /\ Weakening = "AgeFromProposal"
                                              \/ granted[a] # {} /\ Weakening = "AgeFromFirstLock"
                                              \/ Weakening = "UnboundedClockRate"}]
  /\ UNCHANGED <<timestamp, granted, committed, realTime, ready>>

(* The read mark. A read that validates early has no freshness check. *)
Mark(k) ==
  /\ reader # IdleReader /\ (ValidatesEarly \/ \A a \in GetWriters(k) : ~IsAboveRead(a))
  /\ reader' = [reader EXCEPT !.marked = @ \cup {k},
                              !.latest = IF GetWriters(k) \subseteq committed THEN @ \cup {k} ELSE @]
  /\ UNCHANGED <<timestamp, granted, committed, realTime, ready>>

Included == {a \in Attempts : granted[a] \cap ReadKeys # {} /\ ~IsAboveRead(a)}
HasResult == reader.marked = ReadKeys /\ Included \subseteq committed
RecentKeys == {k \in ReadKeys : (GetWriters(k) \cap Included) \ reader.old # {}}

ValidatedKeys ==
  IF ValidatesEarly THEN ReadKeys
  ELSE IF RecentKeys = {} \/ Weakening = "SkipValidation" THEN {}
  ELSE IF Weakening = "SkipAllRecentKeys" THEN ReadKeys \ RecentKeys
  ELSE IF Weakening = "SkipEveryAppendedKey" THEN ReadKeys \ {"l"}
  ELSE IF /\ Cardinality(RecentKeys) = 1
          /\ RecentKeys # {"b"} \/ "b" \in reader.latest \/ Weakening = "SkipSoleUpdatedKey"
       THEN ReadKeys \ RecentKeys
  ELSE ReadKeys

Validate(k) ==
  /\ HasResult \/ (reader # IdleReader /\ ValidatesEarly)
  /\ \A a \in GetWriters(k) : ~IsAboveRead(a)
  /\ reader' = [reader EXCEPT !.validated = @ \cup {k},
                              !.surveyed = IF reader.validated # {} THEN @
                                           ELSE IF Weakening = "SurveyCountsProposals"
                                           THEN {a \in Attempts : granted[a] = KeysOf[a]}
                                           ELSE committed]
  /\ UNCHANGED <<timestamp, granted, committed, realTime, ready>>

Next ==
  \/ \E a \in Attempts : Start(a) \/ PassReadLock(a) \/ MarkReady(a) \/ Commit(a) \/ Abandon(a)
                          \/ \E k \in KeysOf[a] : Grant(a, k)
  \/ StartRead
  \/ \E k \in ReadKeys : Mark(k) \/ Validate(k)

IsReturned ==
  /\ HasResult /\ ValidatedKeys \subseteq reader.validated
  /\ ValidatesEarly /\ Weakening # "ValidateBeforeOutcomes" => Included \subseteq reader.surveyed

Missed == {a \in committed : KeysOf[a] \cap ReadKeys # {}} \ Included

GetCommitOrder(unorderedKeys) ==
  realTime \cup {pair \in committed \X committed :
                   /\ (KeysOf[pair[1]] \cap KeysOf[pair[2]]) \ unorderedKeys # {}
                   /\ timestamp[pair[1]] < timestamp[pair[2]]}

(* Additions commute, so only the read orders those on "b". *)
CommitOrder == GetCommitOrder({"b"})

IsAcyclic(nodes, edges) ==
  \A subset \in SUBSET nodes \ {{}} : \E a \in subset : \A b \in subset : <<b, a>> \notin edges

(* With a commit, the result has every one that ended before it began. *)
FollowsRealTime == IsReturned => (Missed \X Included) \cap realTime = {}

(* An early validation replaces the freshness check. *)
NeverStale == IsReturned => Missed \cap reader.old = {}

(* Ordering.tla covers the cycles of commits alone. The premise does not assume the order of appends. *)
ReadAddsNoCycle ==
  IsReturned /\ IsAcyclic(committed, GetCommitOrder(SharedKeys)) =>
    IsAcyclic(committed \cup {"read"}, CommitOrder \cup (Included \X {"read"}) \cup ({"read"} \X Missed))
=============================================================================
