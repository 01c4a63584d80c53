-------------------------- MODULE UnopenedRevival ---------------------------
(* The chains of one shard: the original, and revivals that may stop before  *)
(* they open. A chain that the command has not reached keeps running, and    *)
(* one that it has rejected can resume at any time.                          *)
(* Routes arrive in any order, or never. RivalRevivals has the revivals that *)
(* do not know of each other.                                                *)
EXTENDS Integers, Sequences

CONSTANTS
  MaxChainCount, MaxHandoffCount,
  Weakening   \* "None", or the name of the one rule to break

VARIABLES
  chains,     \* by generation: the latest route, and whether it is running, rejected or replaced
  routes,     \* every route that has existed
  commits,    \* the epochs that have acknowledged a commit
  waived,     \* by generation: the commits whose loss the operator of that revival accepted
  lost        \* the other commits that were set aside before any later revival opened

Stride == MaxHandoffCount + 2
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
  /\ chains[id].state \in IF Weakening = "ResumeAsRejected" THEN {"running", "rejected"} ELSE {"running"}
  /\ chains[id].route.isOpen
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

(* Owners that have not restarted resume in the same epoch. *)
Resume(id) ==
  /\ chains[id].state = "rejected"
  /\ chains' = [chains EXCEPT ![id].state = "running"]
  /\ UNCHANGED <<routes, commits, waived, lost>>

Reject(chain, reached) ==
  IF chain.state = "running" /\ chain.route \in reached THEN [chain EXCEPT !.state = "rejected"] ELSE chain

(* With two routes, this is the end of a conflict. *)
Revive ==
  /\ Len(chains) < MaxChainCount
  /\ \E first, second \in routes : \E reached \in SUBSET {first, second} :
       LET revived == [epoch |-> (Len(chains) + 1) * Stride, isOpen |-> FALSE,
                       lostEpoch |-> Max({OpenEpoch(first), OpenEpoch(second)})]
       IN /\ chains' = Append([id \in DOMAIN chains |-> Reject(chains[id], reached)], [route |-> revived, state |-> "running"])
          /\ routes' = routes \cup {revived}
          \* A command that only repeats an unopened revival accepts no further loss in earlier chains.
          /\ waived' = Append(waived,
               IF first.isOpen \/ second.isOpen THEN commits
               ELSE waived[Generation(first.epoch)] \cup waived[Generation(second.epoch)])
  /\ UNCHANGED <<commits, lost>>

IsContesting(chain, revived) ==
  /\ Weakening # "YieldInLostEpoch"
  /\ chain.state = "running" /\ chain.route.isOpen /\ ~revived.isOpen

HasOpenedAfter(id) == \E route \in routes : route.isOpen /\ Generation(route.epoch) > id

Unwaived(revived) == commits \ UNION {waived[id] : id \in Generation(revived.epoch)..Len(chains)}

Replace(id) ==
  \E revived \in routes :
    /\ chains[id].state # "replaced" /\ Generation(revived.epoch) > id
    /\ ~HasOvertaken(chains[id].route, revived) /\ ~IsContesting(chains[id], revived)
    /\ chains' = [chains EXCEPT ![id].state = "replaced"]
    /\ lost' = IF HasOpenedAfter(id) THEN lost ELSE lost \cup {epoch \in Unwaived(revived) : Generation(epoch) = id}
    /\ UNCHANGED <<routes, commits, waived>>

Next == Revive \/ \E id \in DOMAIN chains : Commit(id) \/ HandOff(id) \/ Replace(id)

LaterCommitIsKept == lost = {}

(* One handoff, which needs a majority, turns each such commit into a conflict that stops the revival. *)
HandoffCausesConflict ==
  \A revived \in {route \in routes : ~route.isOpen} : \A epoch \in Unwaived(revived) :
    Generation(epoch) < Generation(revived.epoch) /\ ~HasOpenedAfter(Generation(epoch))
      => HasOvertaken([epoch |-> epoch + 1, isOpen |-> TRUE], revived)

=============================================================================
