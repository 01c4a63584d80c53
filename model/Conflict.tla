------------------------------ MODULE Conflict ------------------------------
(* Two chains have resumed one epoch of three founders: the real one, and a  *)
(* fork by nodes that were rolled back or cloned, and by any others. Both    *)
(* change their owners. An owner of any configuration, also of an earlier    *)
(* one, may report it to the other chain at any time.                        *)
EXTENDS Integers, FiniteSets, Sequences

CONSTANTS
  NodeCount,
  MaxEpoch,   \* of each chain, counted from the common epoch 0
  MaxDepth,   \* a split follows one child
  Weakening   \* "None", or the name of the one rule to break

VARIABLES
  chains,     \* the configurations of each chain
  stored,     \* for each chain and node, the rival's epoch that it has stored, or 0
  yielded,    \* the chains that have set their rows aside
  joined,     \* history: the nodes that have run in each chain
  hasMet      \* history: an owner has received a report

Nodes == 1..NodeCount
Founders == 1..3
Names == {"real", "fork"}
GetOther(name) == CHOOSE other \in Names : other # name
GetLast(sequence) == sequence[Len(sequence)]
GetCurrent(name) == GetLast(chains[name])
IsMajority(nodes, owners) == 2 * Cardinality(nodes \cap owners) > Cardinality(owners)
HasForked == chains["fork"] # <<>>

(* Stands in stored for a route, which names no participants. *)
BareRoute == -1

-----------------------------------------------------------------------------
(* The rules. *)

IsIndependent(own, rival) == IsMajority(own.participants \ rival.participants, own.owners)

(* No chain prevails. Only the weakenings reject a rival. *)
Prevails(own, rival) ==
  CASE Weakening = "LargerChainPrevails" -> Cardinality(own.owners) > Cardinality(rival.owners)
    [] Weakening = "IndependentChainPrevails" ->
         IsIndependent(own, rival) /\ ~IsIndependent(rival, own) /\ own.time <= rival.time
    [] OTHER -> FALSE

Rejects(own, rival) == rival.epoch <= own.rejectedEpoch

IsFork(own, rival) ==
  \/ Rejects(rival, own)
  \/ Weakening = "LongerPrefixPrevails" /\ ~Rejects(own, rival) /\ own.depth < rival.depth

IsConflict(own, rival) == ~IsFork(own, rival) /\ ~IsFork(rival, own)

IsStopped(name, node) ==
  LET epoch == stored[name][node]
      rival == chains[GetOther(name)][epoch]
  IN epoch = BareRoute
     \/ (epoch > 0 /\ (IsFork(GetCurrent(name), rival)
                       \/ (IsConflict(GetCurrent(name), rival) /\ ~Prevails(GetCurrent(name), rival))))

GetRunning(name) == GetCurrent(name).owners \cap joined[name]
GetVoters(name) == {node \in GetRunning(name) : ~IsStopped(name, node)}
Serves(name) == chains[name] # <<>> /\ name \notin yielded /\ IsMajority(GetVoters(name), GetCurrent(name).owners)

-----------------------------------------------------------------------------

CreateFirst(voters, time) ==
  [epoch |-> 1, time |-> time, depth |-> 0, owners |-> Founders, participants |-> voters, rejectedEpoch |-> 0]

Init ==
  /\ \E voters \in {{1, 2}, Founders} :
       /\ chains = [real |-> <<CreateFirst(voters, 1)>>, fork |-> <<>>]
       /\ joined = [real |-> voters, fork |-> {}]
  /\ stored = [name \in Names |-> [node \in Nodes |-> 0]]
  /\ yielded = {} /\ hasMet = FALSE

StartFork ==
  /\ ~HasForked
  /\ \E voters \in SUBSET Founders, time \in {0, 2} :
       /\ IsMajority(voters, Founders)
       /\ chains' = [chains EXCEPT !.fork = <<CreateFirst(voters, time)>>]
       /\ joined' = [joined EXCEPT !.fork = voters]
  /\ UNCHANGED <<stored, yielded, hasMet>>

AppendSuccessor(name, successor) ==
  /\ Serves(name) /\ Len(chains[name]) < MaxEpoch
  /\ chains' = [chains EXCEPT ![name] = Append(@, [successor EXCEPT !.epoch = @ + 1])]
  /\ UNCHANGED <<stored, yielded, hasMet>>

ChangeOwners(name) ==
  \E owners \in SUBSET Nodes :
    LET current == GetCurrent(name)
        added == owners \ current.owners
    IN /\ Cardinality(owners) \in {3, 5} /\ IsMajority(GetRunning(name), owners) /\ owners # current.owners
       /\ AppendSuccessor(name, [current EXCEPT !.owners = owners, !.participants = @ \cup added])
       /\ joined' = [joined EXCEPT ![name] = @ \cup added]

Split(name) ==
  /\ GetCurrent(name).depth < MaxDepth
  /\ AppendSuccessor(name, [GetCurrent(name) EXCEPT !.depth = @ + 1]) /\ UNCHANGED joined

RejectRival(name) ==
  \E epoch \in {stored[name][node] : node \in GetVoters(name)} \ {0} :
    LET rival == chains[GetOther(name)][epoch]
    IN /\ IsConflict(GetCurrent(name), rival)
       /\ AppendSuccessor(name, [GetCurrent(name) EXCEPT !.rejectedEpoch = epoch]) /\ UNCHANGED joined

StoreRival(name, nodes, epoch) ==
  /\ stored' = [stored EXCEPT ![name] = [node \in Nodes |-> IF node \in nodes THEN epoch ELSE @[node]]]
  /\ UNCHANGED <<chains, yielded, joined>>

(* From an owner of that epoch, or passed on by an owner of either chain. The first report reaches *)
(* one owner, and each later one all of them.                                                     *)
ReceiveReport(name) ==
  \E nodes \in IF hasMet THEN {GetRunning(name)} ELSE {{node} : node \in GetRunning(name)} :
    \E epoch \in 1..Len(chains[GetOther(name)]) :
      StoreRival(name, {node \in nodes : stored[name][node] < epoch}, epoch) /\ hasMet' = TRUE

(* A member, or a node's cache, names a route. That only makes an owner send its own report. *)
ReceiveRoute(name) == Weakening = "RouteIsReport" /\ StoreRival(name, GetRunning(name), BareRoute) /\ UNCHANGED hasMet

Restart(name) == Weakening = "ForgetConflictAtRestart" /\ StoreRival(name, Nodes, 0) /\ UNCHANGED hasMet

(* A fork is deleted once the other chain shows a quorum. *)
Yield(name) ==
  /\ Serves(GetOther(name)) /\ IsFork(GetCurrent(name), GetCurrent(GetOther(name)))
  /\ yielded' = yielded \cup {name} /\ UNCHANGED <<chains, stored, joined, hasMet>>

Next ==
  /\ \/ StartFork
     \/ \E name \in {other \in Names : chains[other] # <<>>} :
          \/ ChangeOwners(name) \/ Split(name)
          \/ HasForked /\ (RejectRival(name) \/ ReceiveReport(name) \/ ReceiveRoute(name) \/ Restart(name) \/ Yield(name))

-----------------------------------------------------------------------------

IsRealChainIntact == Serves("real") /\ GetVoters("real") = GetRunning("real")

OnlyReportsStopChains == ~hasMet => IsRealChainIntact

BothChainsAreKept == yielded = {}

(* A node that has stored a report tells the owners of both chains, which answer with their own. *)
HasPendingReport ==
  /\ \E name \in Names : \E node \in (IF Weakening = "FormerOwnerIsSilent" THEN GetRunning(name) ELSE Nodes) :
       stored[name][node] > 0
  /\ \E name \in Names : \E node \in GetRunning(name) : stored[name][node] < Len(chains[GetOther(name)])

OneChainServesAfterContact == hasMet /\ ~HasPendingReport => ~(Serves("real") /\ Serves("fork"))
=============================================================================
