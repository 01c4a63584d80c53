--------------------------- MODULE RivalRevivals ----------------------------
(* Revivals of one shard, each planned from the routes of any earlier ones.  *)
(* Other shards can raise a revival's generation by any amount.              *)
EXTENDS Integers, Sequences

CONSTANTS
  MaxRevivalCount,
  Weakening   \* "None", or the name of the one rule to break

(* The index is the ID. Each has a generation, the IDs that it lists, and its causal past. *)
VARIABLE revivals

Ids == DOMAIN revivals

Lists(own, other) == other \in revivals[own].listed

IsConflict(own, other) ==
  /\ ~Lists(own, other) /\ ~Lists(other, own)
  /\ Weakening = "CompareEpochsFirst" => revivals[own].generation = revivals[other].generation

Replaces(own, other) == ~IsConflict(own, other) /\ revivals[own].generation > revivals[other].generation

Init == revivals = <<>>

Next ==
  /\ Len(revivals) < MaxRevivalCount
  /\ \E seen \in SUBSET Ids, generation \in 1..MaxRevivalCount :
       LET own == {Len(revivals) + 1}
           inherited == IF Weakening = "ListOnlySeenRevivals" THEN seen ELSE UNION {revivals[id].listed : id \in seen}
       IN /\ \A id \in seen : generation > revivals[id].generation
          /\ revivals' = Append(revivals, [generation |-> generation, listed |-> own \cup inherited,
                                           past |-> own \cup UNION {revivals[id].past : id \in seen}])

UnknownRevivalIsKept == \A own, other \in Ids : Replaces(own, other) => other \in revivals[own].past

KnownRevivalStopsNothing == \A own \in Ids : \A other \in revivals[own].past \ {own} : Replaces(own, other)
=============================================================================
