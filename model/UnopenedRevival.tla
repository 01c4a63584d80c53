-------------------------- MODULE UnopenedRevival ---------------------------
(* The chains of one shard: the original, and revivals that may stop before  *)
(* they open. A stopped chain can resume at any time, in its next epoch.     *)
(* Routes arrive in any order, or never. RivalRevivals has the revivals that *)
(* do not know of each other.                                                *)
EXTENDS Integers, Sequences

CONSTANTS
  MaxChainCount, MaxHandoffCount,
  Weakening   \* "None", or the name of the one rule to break

VARIABLES
  chains,     \* by generation: the latest route, and whether it is running, stopped or replaced
  routes,     \* every route that has existed
  commits,    \* the epochs that have acknowledged a commit
  waived,     \* by generation: the commits whose loss the operator of that revival accepted
  lost        \* the other commits that were set aside before any later revival opened

Stride == MaxHandoffCount + 1
Generation(epoch) == epoch \div Stride
Max(values) == CHOOSE value \in values : \A other \in values : other <= value

HasOvertaken(route, revived) ==
  /\ Weakening # "GenerationPrevails"
  /\ ~revived.isOpen
  /\ route.isOpen
  /\ Generation(route.epoch) < Generation(revived.epoch)
  /\ route.epoch > revived.lostEpoch

Init ==
  LET first == [epoch |-> Stride, isOpen |-> TRUE, lostEpoch |-> 0]
  IN /\ chains = <<[route |-> first, state |-> "running"]>>
     /\ routes = {first} /\ commits = {} /\ waived = <<{}>> /\ lost = {}

Commit(id) ==
  /\ chains[id].state = "running" /\ chains[id].route.isOpen
  /\ commits' = commits \cup {chains[id].route.epoch}
  /\ UNCHANGED <<chains, routes, waived, lost>>

(* A resumption, an opening, or any other handoff. *)
HandOff(id) ==
  /\ chains[id].state # "replaced" /\ chains[id].route.epoch % Stride < MaxHandoffCount
  /\ \E isOpen \in {chains[id].route.isOpen, TRUE} :
       LET next == [chains[id].route EXCEPT !.epoch = @ + 1, !.isOpen = isOpen]
       IN /\ chains' = [chains EXCEPT ![id] = [route |-> next, state |-> "running"]]
          /\ routes' = routes \cup {next}
  /\ UNCHANGED <<commits, waived, lost>>

OpenEpoch(route) == IF route.isOpen \/ Weakening = "ForgetLostEpoch" THEN route.epoch ELSE route.lostEpoch

Stop(chain) ==
  IF chain.state = "running" /\ Weakening # "MajorityKeepsRunning" THEN [chain EXCEPT !.state = "stopped"] ELSE chain

(* With two routes, this is the end of a conflict. *)
Revive ==
  /\ Len(chains) < MaxChainCount
  /\ \E first, second \in routes :
       LET revived == [epoch |-> (Len(chains) + 1) * Stride, isOpen |-> FALSE,
                       lostEpoch |-> Max({OpenEpoch(first), OpenEpoch(second)})]
       IN /\ chains' = Append([id \in DOMAIN chains |-> Stop(chains[id])], [route |-> revived, state |-> "running"])
          /\ routes' = routes \cup {revived}
          \* A command that only repeats an unopened revival accepts no further loss in earlier chains.
          /\ waived' = Append(waived,
               IF first.isOpen \/ second.isOpen THEN commits
               ELSE waived[Generation(first.epoch)] \cup waived[Generation(second.epoch)])
  /\ UNCHANGED <<commits, lost>>

Replace(id) ==
  \E revived \in routes :
    /\ chains[id].state # "replaced" /\ Generation(revived.epoch) > id
    /\ ~HasOvertaken(chains[id].route, revived)
    /\ chains' = [chains EXCEPT ![id].state = "replaced"]
    /\ lost' = IF \E route \in routes : route.isOpen /\ Generation(route.epoch) > id THEN lost
               ELSE lost \cup ({epoch \in commits : Generation(epoch) = id} \ waived[Generation(revived.epoch)])
    /\ UNCHANGED <<routes, commits, waived>>

Next == Revive \/ \E id \in DOMAIN chains : Commit(id) \/ HandOff(id) \/ Replace(id)

LaterCommitIsKept == lost = {}

=============================================================================
