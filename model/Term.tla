-------------------------------- MODULE Term --------------------------------
(* Two rivals collect votes on one key from three owners. One owner is rolled *)
(* back, and resumes after a merge from both co-owners. Its earlier vote may  *)
(* still be counted.                                                          *)
EXTENDS Integers, FiniteSets

CONSTANTS Weakening   \* "None", or the name of the one rule to break

Owners == {"a", "b", "c"}
Rivals == {1, 2}

VARIABLES
  locks,      \* by owner: the rivals whose lock it stores
  term,       \* by owner
  votes,      \* every vote sent: <<rival, owner, term>>
  phase,      \* of owner a: "running", "suspended" or "resumed"
  merged,     \* the co-owners that a has merged from
  clock

vars == <<locks, term, votes, phase, merged, clock>>

Init ==
  /\ locks = [o \in Owners |-> {}] /\ term = [o \in Owners |-> 0]
  /\ votes = {} /\ phase = "running" /\ merged = {} /\ clock = 0

Vote(rival, o) ==
  /\ o # "a" \/ phase # "suspended"
  /\ locks[o] \subseteq {rival} /\ locks' = [locks EXCEPT ![o] = {rival}]
  /\ votes' = votes \cup {<<rival, o, term[o]>>}
  /\ UNCHANGED <<term, phase, merged, clock>>

RollBack ==
  /\ phase = "running" /\ phase' = "suspended" /\ locks' = [locks EXCEPT !["a"] = {}]
  /\ UNCHANGED <<term, votes, merged, clock>>

Merge(source) ==
  /\ phase = "suspended" /\ source \notin merged /\ merged' = merged \cup {source}
  /\ locks' = [locks EXCEPT !["a"] = @ \cup locks[source]]
  /\ clock' = clock + 1
  /\ term' = IF Weakening = "SourceKeepsTerm" THEN term ELSE [term EXCEPT ![source] = clock']
  /\ UNCHANGED <<votes, phase>>

Resume ==
  /\ phase = "suspended" /\ merged = Owners \ {"a"} /\ phase' = "resumed"
  /\ clock' = clock + 1 /\ term' = [term EXCEPT !["a"] = clock']
  /\ UNCHANGED <<locks, votes, merged>>

ReceiveHeartbeat(o, sender) ==
  /\ term[sender] > term[o] /\ term' = [term EXCEPT ![o] = term[sender]]
  /\ UNCHANGED <<locks, votes, phase, merged, clock>>

Next ==
  \/ RollBack \/ Resume \/ \E source \in Owners \ {"a"} : Merge(source)
  \/ \E rival \in Rivals, o \in Owners : Vote(rival, o)
  \/ \E o, sender \in Owners : ReceiveHeartbeat(o, sender)

HasQuorum(rival) ==
  \E first, second \in votes :
    /\ first[1] = rival /\ second[1] = rival /\ first[2] # second[2]
    /\ first[3] = second[3] \/ Weakening = "QuorumAcrossTerms"

AtMostOneQuorum == Cardinality({rival \in Rivals : HasQuorum(rival)}) <= 1
=============================================================================
