-------------------------------- MODULE Term --------------------------------
(* Two rivals collect votes on one key from three owners. One owner is rolled *)
(* back, and resumes after a merge from the co-owners that answer. It then    *)
(* only helps to elect a successor. Its earlier vote may still be counted.    *)
EXTENDS Integers, FiniteSets

CONSTANTS Weakening   \* "None", or the name of the one rule to break

Owners == {"a", "b", "c"}
Rivals == {1, 2}

VARIABLES
  locks,      \* by owner: the rivals whose lock it stores
  term,       \* by owner
  votes,      \* every vote sent in the first epoch: <<rival, owner, term>>
  phase,      \* of owner a: "running", "suspended" or "resumed"
  merged,     \* the co-owners that a has merged from
  sealed,     \* the majority whose state the successor has merged; the third owner still votes
  successorQuorums,   \* the rivals that have a quorum in the successor
  clock

vars == <<locks, term, votes, phase, merged, sealed, successorQuorums, clock>>

Init ==
  /\ locks = [o \in Owners |-> {}] /\ term = [o \in Owners |-> 0]
  /\ votes = {} /\ phase = "running" /\ merged = {} /\ clock = 0
  /\ sealed = {} /\ successorQuorums = {}

Vote(rival, o) ==
  /\ o \notin sealed
  /\ o # "a" \/ phase = "running" \/ (phase = "resumed" /\ Weakening = "ResumedOwnerServes")
  /\ locks[o] \subseteq {rival} /\ locks' = [locks EXCEPT ![o] = {rival}]
  /\ votes' = votes \cup {<<rival, o, term[o]>>}
  /\ UNCHANGED <<term, phase, merged, sealed, successorQuorums, clock>>

RollBack ==
  /\ phase = "running" /\ phase' = "suspended" /\ locks' = [locks EXCEPT !["a"] = {}]
  /\ UNCHANGED <<term, votes, merged, sealed, successorQuorums, clock>>

Merge(source) ==
  /\ phase = "suspended" /\ source \notin merged /\ merged' = merged \cup {source}
  /\ locks' = [locks EXCEPT !["a"] = @ \cup locks[source]]
  /\ clock' = clock + 1
  /\ term' = IF Weakening = "SourceKeepsTerm" THEN term ELSE [term EXCEPT ![source] = clock']
  /\ UNCHANGED <<votes, phase, sealed, successorQuorums>>

Resume ==
  /\ phase = "suspended" /\ merged # {} /\ phase' = "resumed"
  /\ clock' = clock + 1 /\ term' = [term EXCEPT !["a"] = clock']
  /\ UNCHANGED <<locks, votes, merged, sealed, successorQuorums>>

HandOff(o) ==
  /\ phase = "resumed" /\ sealed = {} /\ sealed' = {"a", o}
  /\ UNCHANGED <<locks, term, votes, phase, merged, successorQuorums, clock>>

VoteInSuccessor(rival) ==
  /\ sealed # {} /\ successorQuorums \cup UNION {locks[o] : o \in sealed} \subseteq {rival}
  /\ successorQuorums' = {rival}
  /\ UNCHANGED <<locks, term, votes, phase, merged, sealed, clock>>

(* Heartbeats and the messages of an election spread the highest term. *)
AdoptTerm(o, sender) ==
  /\ term[sender] > term[o] /\ term' = [term EXCEPT ![o] = term[sender]]
  /\ UNCHANGED <<locks, votes, phase, merged, sealed, successorQuorums, clock>>

Next ==
  \/ RollBack \/ Resume \/ \E o \in Owners \ {"a"} : Merge(o) \/ HandOff(o)
  \/ \E rival \in Rivals : VoteInSuccessor(rival) \/ \E o \in Owners : Vote(rival, o)
  \/ \E o, sender \in Owners : AdoptTerm(o, sender)

FirstQuorums ==
  {rival \in Rivals : \E first, second \in votes :
    /\ first[1] = rival /\ second[1] = rival /\ first[2] # second[2]
    /\ first[3] = second[3] \/ Weakening = "QuorumAcrossTerms"}

AtMostOneQuorum == merged = Owners \ {"a"} => Cardinality(FirstQuorums \cup successorQuorums) <= 1

(* Even if a silent owner had the other vote, the origins of the two quorums differ. *)
AtMostOneQuorumPerOrigin == Cardinality(FirstQuorums) <= 1
=============================================================================
