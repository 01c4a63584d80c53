------------------------------- MODULE Handoff -------------------------------
(* The roles of each node through handoffs, a split and restarts.            *)
(*                                                                           *)
(* A merge treats each lock, version, promise, accept and read mark by       *)
(* itself, and only adds. The model therefore follows one such vote, cast in *)
(* any one configuration for a key in either half of the shard.              *)
EXTENDS Integers, FiniteSets, TLC

CONSTANTS
  Scenario,      \* a field of Scenarios
  MaxRestarts,
  MaxFailures,   \* nodes that stop for good, or restart on an empty or old disk
  Weakening      \* "None", or the name of the one rule to break

Both == {"left", "right"}
Configuration(predecessor, halves, owners) == [predecessor |-> predecessor, halves |-> halves, owners |-> owners]

(* Each scenario lists the configurations that may be chosen, predecessors first. *)
Scenarios ==
  [replace |-> <<Configuration(0, Both, {"a", "b", "c"}), Configuration(1, Both, {"a", "b", "d"})>>,
   grow    |-> <<Configuration(0, Both, {"a"}), Configuration(1, Both, {"a", "b", "c"})>>,
   shrink  |-> <<Configuration(0, Both, {"a", "b", "c", "d", "e"}), Configuration(1, Both, {"a", "b", "c"})>>,
   chain   |-> <<Configuration(0, Both, {"a", "b", "c"}), Configuration(1, Both, {"a", "b", "d"}),
                 Configuration(2, Both, {"a", "c", "d"})>>,
   split   |-> <<Configuration(0, Both, {"a", "b", "c"}), Configuration(1, {"left"}, {"a", "b", "d"}),
                 Configuration(1, {"right"}, {"b", "c", "d"})>>]

Configurations == Scenarios[Scenario]
Ids == DOMAIN Configurations
OwnersOf(c) == Configurations[c].owners
Nodes == UNION {OwnersOf(c) : c \in Ids}
SuccessorsOf(c) == {d \in Ids : Configurations[d].predecessor = c}
IsMajority(nodes, c) == 2 * Cardinality(nodes \cap OwnersOf(c)) > Cardinality(OwnersOf(c))

VARIABLES
  chosen,   \* the configurations that Paxos has chosen
  stores,   \* by node: what is on its disk
  running,  \* by node: configurations that name its current incarnation, or whose role it resumed
  stopped,  \* nodes that are gone for good
  vote,     \* the configuration and key of the vote, and who has cast it
  restartCount, failureCount

vars == <<chosen, stores, running, stopped, vote, restartCount, failureCount>>

(* lineage: the configurations that name an incarnation which this store can vouch for. *)
EmptyStore == [roles |-> [c \in Ids |-> "absent"], lineage |-> {}, holdsVote |-> FALSE]

GetPhase(n, c) == stores[n].roles[c]
GetOwners(c, phases) == {n \in OwnersOf(c) \ stopped : c \in running[n] /\ GetPhase(n, c) \in phases}
CoversVote(c) == vote.half \in Configurations[c].halves

Init ==
  /\ chosen = {1}
  /\ stores = [n \in Nodes |-> IF n \in OwnersOf(1)
                               THEN [EmptyStore EXCEPT !.roles[1] = "active", !.lineage = {1}] ELSE EmptyStore]
  /\ running = [n \in Nodes |-> stores[n].lineage]
  /\ stopped = {}
  /\ \E c \in Ids : \E half \in IF Scenario = "split" THEN Configurations[c].halves ELSE {"left"} :
       vote = [configuration |-> c, half |-> half, voters |-> {}]
  /\ restartCount = 0 /\ failureCount = 0

UpdateStore(n, store) ==
  /\ stores' = [stores EXCEPT ![n] = store]
  /\ UNCHANGED <<chosen, running, stopped, vote, restartCount, failureCount>>

CastVote(n) ==
  /\ ~IsMajority(vote.voters, vote.configuration)
  /\ n \in GetOwners(vote.configuration, IF Weakening = "VoteAfterSeal" THEN {"active", "sealed"} ELSE {"active"})
  /\ vote' = [vote EXCEPT !.voters = @ \cup {n}]
  /\ stores' = [stores EXCEPT ![n].holdsVote = TRUE]
  /\ UNCHANGED <<chosen, running, stopped, restartCount, failureCount>>

(* The successors name each owner's current incarnation. Restart covers an owner that hears of it late. *)
ChooseSuccessors(c) ==
  LET GetNamed(n) == {d \in SuccessorsOf(c) : n \in OwnersOf(d)}
  IN /\ ~(SuccessorsOf(c) \subseteq chosen)
     /\ IsMajority(GetOwners(c, {"active"}), c)
     /\ chosen' = chosen \cup SuccessorsOf(c)
     /\ stores' = [n \in Nodes |->
                     [stores[n] EXCEPT !.lineage = @ \cup GetNamed(n),
                                       !.roles = [d \in Ids |-> IF d \in GetNamed(n) THEN "joining" ELSE @[d]]]]
     /\ running' = [n \in Nodes |-> running[n] \cup GetNamed(n)]
     /\ UNCHANGED <<stopped, vote, restartCount, failureCount>>

(* A role that the node first hears of after a restart starts suspended. *)
CreateRole(n, c) ==
  /\ c \in stores[n].lineage /\ GetPhase(n, c) = "absent"
  /\ Weakening # "IgnoreRoleAfterRestart"
  /\ UpdateStore(n, [stores[n] EXCEPT !.roles[c] = "joining"])

Seal(n, c) ==
  /\ n \in GetOwners(c, {"active"}) /\ SuccessorsOf(c) \cap chosen # {}
  /\ UpdateStore(n, [stores[n] EXCEPT !.roles[c] = "sealed"])

GetMergeSources(c) ==
  LET predecessor == Configurations[c].predecessor
      sealed == GetOwners(predecessor, IF Weakening = "MergeUnsealed" THEN {"active", "sealed"} ELSE {"sealed"})
      coOwners == GetOwners(c, CASE Weakening = "ActivateFromJoining" -> {"joining", "active", "sealed"}
                                 [] Weakening = "NoActivationFromSealed" -> {"active"}
                                 [] OTHER -> {"active", "sealed"})
  IN {q \in SUBSET sealed : IsMajority(q, predecessor) \/ (Weakening = "MergeMinority" /\ q # {})
                            \/ (Weakening = "MergeMajorityOfSuccessor" /\ IsMajority(q, c))}
       \cup {{m} : m \in coOwners}

Activate(n, c) ==
  /\ n \in GetOwners(c, {"joining"})
  /\ \E sources \in GetMergeSources(c) :
       UpdateStore(n, [stores[n] EXCEPT !.roles[c] = "active",
                         !.holdsVote = @ \/ (CoversVote(c) /\ \E m \in sources : stores[m].holdsVote)])

(* A background copy that merges only adds votes, so the model needs no step for it. *)
OverwriteInBackground(n) ==
  /\ Weakening = "OverwriteInsteadOfMerge"
  /\ \E c \in chosen : \E m \in GetOwners(c, {"active"}) :
       UpdateStore(n, [stores[n] EXCEPT !.holdsVote = stores[m].holdsVote])

Retire(n, c) ==
  LET activeSuccessors ==
        {d \in SuccessorsOf(c) : IsMajority({m \in Nodes : GetPhase(m, d) \in {"active", "sealed", "retired"}}, d)}
      needsVote == \E d \in Ids \ {c} : CoversVote(d) /\ GetPhase(n, d) \in {"active", "sealed"}
  IN /\ GetPhase(n, c) \notin {"absent", "retired"}
     /\ activeSuccessors # {}
     /\ activeSuccessors = SuccessorsOf(c) \/ Weakening = "RetireAfterOneChild"
     /\ UpdateStore(n, [stores[n] EXCEPT !.roles[c] = "retired",
                          !.holdsVote = @ /\ needsVote /\ Weakening # "RetireDeletesSharedRows"])

(* An old disk has missed the vote and fails a rollback check (Restart.tla), which ends its lineage. *)
Restart(n) ==
  /\ restartCount < MaxRestarts /\ restartCount' = restartCount + 1
  /\ running' = [running EXCEPT ![n] = IF Weakening = "VoteAfterRestart" THEN @ ELSE {}]
  /\ \/ /\ stores' = [stores EXCEPT ![n].roles = [c \in Ids |-> IF @[c] = "joining" THEN "absent" ELSE @[c]]]
        /\ UNCHANGED failureCount
     \/ /\ failureCount < MaxFailures /\ failureCount' = failureCount + 1
        /\ \E store \in {EmptyStore, [stores[n] EXCEPT !.holdsVote = FALSE,
                                        !.lineage = IF Weakening = "ResumeOldDisk" THEN @ ELSE {}]} :
             stores' = [stores EXCEPT ![n] = store]
  /\ UNCHANGED <<chosen, stopped, vote>>

Stop(n) ==
  /\ failureCount < MaxFailures /\ failureCount' = failureCount + 1
  /\ stopped' = stopped \cup {n}
  /\ UNCHANGED <<chosen, stores, running, vote, restartCount>>

Resume(n, c) ==
  /\ c \in stores[n].lineage \ running[n] /\ GetPhase(n, c) \notin {"absent", "retired"}
  /\ Weakening = "NoResumptionOfSealed" => GetPhase(n, c) # "sealed"
  /\ IsMajority(Nodes \ stopped, c)
  \* Running owners with stalled disks do not count, so safety must not depend on the next condition.
  /\ ~IsMajority(GetOwners(c, {"active", "sealed"}), c) \/ Weakening = "ResumeBesideStalledOwners"
  /\ running' = [running EXCEPT ![n] = @ \cup {c}]
  /\ UNCHANGED <<chosen, stores, stopped, vote, restartCount, failureCount>>

(* None of these steps can repeat without a restart. *)
Repair == \E n \in Nodes \ stopped, c \in chosen : CreateRole(n, c) \/ Seal(n, c) \/ Activate(n, c) \/ Resume(n, c)

Next ==
  \/ Repair
  \/ \E c \in chosen : ChooseSuccessors(c) \/ \E n \in Nodes \ stopped : Retire(n, c)
  \/ \E n \in Nodes \ stopped : CastVote(n) \/ OverwriteInBackground(n) \/ Restart(n) \/ Stop(n)

(* A vote of a quorum is held by each voter that still serves, and by every serving owner of   *)
(* every later configuration for its key.                                                     *)
QuorumVoteSurvives ==
  IsMajority(vote.voters, vote.configuration) =>
    \A c \in {d \in chosen : d >= vote.configuration /\ CoversVote(d)} :
      \A n \in GetOwners(c, {"active", "sealed"}) :
        (c > vote.configuration \/ n \in vote.voters) => stores[n].holdsVote

(* Once repair has nothing left to do, each shard has an active majority. *)
RepairRestoresQuorum ==
  \/ \A c \in chosen : SuccessorsOf(c) \cap chosen = {} => IsMajority(GetOwners(c, {"active"}), c)
  \/ ENABLED Repair
=============================================================================
