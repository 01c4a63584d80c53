# Choosing between two chains

## Problem

If two chains had resumed the same epoch, owner counts and then clocks chose one. Clocks also chose between two revivals. A wrong choice
moved the network's commits to `set-aside/` while clients went on with the other history
([larger-fork-replaces-chain](bugs/larger-fork-replaces-chain.md), [earlier-revival-replaces-later](bugs/earlier-revival-replaces-later.md)).

## Options

The weakenings are those of `model/Conflict.tla` at the time; it keeps the ones that set a chain aside.

| Rule for two chains that resumed one epoch | Weakening | Result |
|---|---|---|
| The one with more owners wins | `LargerChainPrevails` | A restored minority stops the network |
| They always conflict | `IgnorePrefix` | Two restored founders stop a network that has split: their fork overlaps every shard |
| The shorter prefix yields, and equal prefixes always conflict | `EveryConflictStops` | Two restored founders stop a healthy shard of five owners. This was the first design |
| As before, but an independent chain prevails over one that is not | `IndependentChainPrevails` | Held in 25,915 states with a split, and 2,739,159 with three epochs of each chain. Chosen at first |
| Every pair of overlapping chains conflicts | None | Holds in 34,939 states with a split. Chosen, because the previous rule [let a fork win](bugs/larger-fork-replaces-chain.md) |

The rule of independence, which has been removed, was this. A node that has run in both chains was rolled back or cloned, so it counts for neither. A configuration is *independent* if a majority of its owners has run
only in its chain. The real chain is independent whenever restored and silent owners are a minority of it, so this rule never sets such a chain aside.

- Comparing current owners is not enough (`ForgetFormerOwners`): the network replaces the restored nodes, and the fork then looks independent. Configurations list 32 participants.
- The winner records a *rejection* in its next route, so that clients and caches need only routes. It covers no later epoch of the rival (`RejectLaterEpochs`):
  a former owner can report an early configuration of a network that has become independent since.
- A route stops nothing (`RouteIsReport`). It makes an owner send its configuration to that route's owners.

## What the model did not show

| Found by | Failure | Fix |
|---|---|---|
| `RandomConflictScenarioTest`, seed 16 | When the partition healed, the fork saw enough nodes to split, did so within 1 s, and won by its prefix | A small configuration with a resumption waits 10.5 s before it splits, one probe by each owner |
| Seed 144 | Both chains resumed a later epoch in the same millisecond. Their branches were equal, and reconciliation copied a record from one to the other | A resumption has a random ID in place of its time |
| `memberAndRouteStopNothing` | A client named the fork's higher epoch, and the network did not resume after a restart | The request lists the route's last 16 resumptions |
| Reading | The closed shard took delayed writes of the branch that was not kept | `PendingRevival.kept_route` |

## Revivals

A revival has a random ID and lists the 255 latest ones that it knows. `model/RivalRevivals.tla` fails if generations are compared first, or if only
directly seen revivals are listed. A revival of an earlier release keeps its epoch. Its ID is its generation, which was its time, and it still replaces those of lower generations.

## What is left

- A fork [stops a healthy shard](bugs/independent-fork-stops-shard.md) until an operator keeps one of the two.
- Not modelled: the split delay, reports of later epochs, full lists, three chains, and `--keep`.
