------------------------------ MODULE Adoption ------------------------------
(* The routes of one position across adoptions. The stores may be from any   *)
(* times, so each route of an earlier generation may resume, or be offered   *)
(* to a chain that has. Only a route of the current generation can commit.   *)
EXTENDS Integers, FiniteSets, Sequences

CONSTANTS
  MaxRouteCount,
  MaxGeneration,
  MaxListed,   \* a route drops its older resumptions, and keeps only the adoptions among them
  Weakening    \* "None", or the name of the one rule to break

VARIABLES
  routes,      \* every chosen route. Its index is the ID of its resumption or revival
  generation   \* of the invite

Ids == DOMAIN routes
GetMax(numbers) == CHOOSE number \in numbers \cup {0} : \A other \in numbers : number >= other

-----------------------------------------------------------------------------
(* The rules. They do not read the history fields generation and ancestors. *)

SelectLatest(entries, count) == {entry \in entries : Cardinality({other \in entries : other.epoch > entry.epoch}) < count}
GetListed(route) == SelectLatest(route.resumptions, MaxListed)
ListsEpoch(route, epoch) == Cardinality(route.resumptions) <= MaxListed \/ \E entry \in GetListed(route) : entry.epoch <= epoch
GetAdoptions(route) == {entry \in route.resumptions : entry.isAdoption}
GetLatestAdoptions(route) == SelectLatest(GetAdoptions(route), 1)
GetUnshared(route, other) ==
  {entry \in GetListed(route) \ other.resumptions : entry.epoch < other.epoch /\ ListsEpoch(other, entry.epoch)}

LacksAdoption(route, adoption) ==
  /\ adoption \notin route.resumptions
  /\ Weakening = "KeepLatestDroppedAdoption" =>
       \A dropped \in GetAdoptions(route) \ GetListed(route) : dropped.epoch <= adoption.epoch

HasMissedAdoption(route, other) ==
  \E entry \in GetLatestAdoptions(other) : LacksAdoption(route, entry) /\ route.epoch > entry.epoch

HaveDiverged(route, other) ==
  \/ Weakening # "DropAdoptions" /\ (HasMissedAdoption(route, other) \/ HasMissedAdoption(other, route))
  \/ GetUnshared(route, other) \cup GetUnshared(other, route) # {}

HasUnsharedAdoption(route, other) ==
  CASE Weakening = "IgnoreAdoption" -> FALSE
    [] Weakening = "CountSharedAdoption" -> GetAdoptions(route) # {}
    [] OTHER -> \E entry \in GetLatestAdoptions(route) : LacksAdoption(other, entry)

HasResumedFirst(route, other) ==
  \E own \in GetUnshared(route, other) : \A rival \in GetUnshared(other, route) :
    own.epoch < rival.epoch \/ (own.epoch = rival.epoch /\ route.depth < other.depth)

IsFork(route, other) ==
  /\ route.revival = other.revival /\ HaveDiverged(route, other)
  /\ CASE HasUnsharedAdoption(route, other) /\ HasUnsharedAdoption(other, route) ->
            Weakening = "CompareTwoAdoptions" /\ HasResumedFirst(route, other)
       [] HasUnsharedAdoption(route, other) # HasUnsharedAdoption(other, route) ->
            Weakening # "EveryAdoptionConflicts" /\ HasUnsharedAdoption(other, route)
       [] OTHER -> HasResumedFirst(route, other)

IsReplacedByRevival(route, revived) ==
  /\ route.revival # revived.revival /\ route.revival \in revived.knownIds
  /\ Weakening = "RevivalIgnoresAdoption" \/ \A entry \in GetLatestAdoptions(route) : entry.id \in revived.knownIds

(* Two routes conflict unless one replaces the other. *)
Replaces(other, route) ==
  \/ IsFork(route, other) \/ IsReplacedByRevival(route, other)
  \/ route.revival = other.revival /\ ~HaveDiverged(route, other) /\ other.epoch > route.epoch

-----------------------------------------------------------------------------

Init ==
  /\ routes = <<[epoch |-> 0, depth |-> 0, resumptions |-> {}, revival |-> 0, knownIds |-> {0},
                 generation |-> 0, ancestors |-> {}]>>
  /\ generation = 0

NextId == Len(routes) + 1
IsCurrent(id) == routes[id].generation = generation

Adopt == generation < MaxGeneration /\ generation' = generation + 1 /\ UNCHANGED routes

(* An adopted role needs every owner, so it has one successor in each generation. *)
ChooseSuccessor(id) ==
  /\ ~\E other \in Ids : IsCurrent(other) /\ routes[other].revival # other /\ GetMax(routes[other].ancestors) = id
  /\ \E depth \in {routes[id].depth, 1}, isResumed \in {TRUE, ~IsCurrent(id)} :
       LET entry == [epoch |-> routes[id].epoch, id |-> NextId, isAdoption |-> ~IsCurrent(id)]
       IN routes' = Append(routes, [routes[id] EXCEPT
            !.epoch = @ + 1, !.depth = depth, !.resumptions = IF isResumed THEN @ \cup {entry} ELSE @,
            !.generation = generation, !.ancestors = @ \cup {id}])

Revive(id) ==
  LET listed == CASE Weakening = "ListOnlyLatestAdoption" -> GetLatestAdoptions(routes[id])
                  [] Weakening = "ListNoDroppedAdoption" -> GetAdoptions(routes[id]) \cap GetListed(routes[id])
                  [] OTHER -> GetAdoptions(routes[id])
  IN routes' = Append(routes, [routes[id] EXCEPT
       !.epoch = 0, !.resumptions = {}, !.revival = NextId,
       !.knownIds = @ \cup {NextId} \cup {entry.id : entry \in listed},
       !.generation = generation, !.ancestors = @ \cup {id}])

Next ==
  \/ Adopt
  \/ Len(routes) < MaxRouteCount /\ UNCHANGED generation /\ \E id \in Ids : ChooseSuccessor(id) \/ Revive(id)

-----------------------------------------------------------------------------

(* Only its descendant, or an operator's revival in this generation, replaces a route that can commit. *)
CurrentChainIsKept ==
  \A id, other \in Ids :
    IsCurrent(id) /\ Replaces(routes[other], routes[id]) =>
      id \in routes[other].ancestors \/ (routes[other].revival # 0 /\ IsCurrent(routes[other].revival))

(* An earlier route yields, unless it has an adoption or a revival that the current chain lacks. *)
LateRouteStopsNothing ==
  \A id, late \in Ids :
    (/\ IsCurrent(id) /\ ~IsCurrent(late) /\ routes[late].revival = routes[id].revival
     /\ GetAdoptions(routes[late]) \subseteq routes[id].resumptions) => Replaces(routes[id], routes[late])

AncestorStopsNothing == \A id \in Ids : \A ancestor \in routes[id].ancestors : Replaces(routes[id], routes[ancestor])

OneChainIsKept == \A id, other \in Ids : ~(Replaces(routes[id], routes[other]) /\ Replaces(routes[other], routes[id]))
=============================================================================
