# What the random runs reach

## Problem

Independent tests found most recent bugs in siblings, holds, revocations, restores and the HTTP clients. No run of `simulate` or `fault-test` had any of them.
The history checker could not have found the [execution bugs](execution-results.md) either: it let any execution of a call be the committed one.

## Design

| Feature | Run | Check |
|---|---|---|
| Reruns | Every history | `superseded_applied`: no request commits if its call has run the function again |
| Siblings | 40% of the seeds with up to 7 machines; `fault-test --siblings` | No two owners on one machine. No stated network time is 20 s wrong, unless half of the machines' clocks were |
| `own` and holds | 20% of the seeds, and 60% of those with siblings | A log beside each slot shows that no member has replaced another's unexpired value |
| Revocation | 30% of the seeds | A confirmation names the right machine. Its sender serves the member no more, and after the faults no node does |
| Adoption, and the preparation of an import | `RandomAdoptionScenarioTest` | The history is valid without the calls after the backup. No earlier ID applies again, and none that the original has committed is refused |
| Export, `init --restore` and import | `RESTORE_EXPORT` | The restored network has whole transfers and all acknowledged ones, and their IDs are expired |
| Gateway, HTTP and fallback client | Every `fault-test` | The history. Each execution writes its own value |
| Revival | `RandomRevivalTest`, also with carried proposals | The history without the lost keys and outcomes. In 242 runs those were 1,257 of 22,908 keys, 722 of the 2,420 shared keys among them, and 697 of 39,222 IDs |

Seeds up to 1,000 have none of the three extensions, because tests and mutations depend on their histories. `dev/compare_traces` found equal traces for seeds 1 to 60.

## Bugs that were put back

Each row is an existing mutation. The runs of `simulate` are the first ones from seed 1,001 with at least three machines and the named extension or fault.

| Mutation | Run | Failed | Check |
|---|---|---|---|
| A planner takes a sibling for a node of another machine | Siblings | 12 of 12 | `owners_share_machine` |
| A configuration does not record the machines of its owners | Siblings | 12 of 12 | `owners_share_machine` |
| Two siblings confirm a revocation | Siblings, revocation | 9 of 12 | `wrong_confirming_machine` |
| Each sibling counts as a clock | Siblings, `CLOCK_JUMP` | 2 of 45 | `wrong_network_time` |
| A sibling that leaves alone shrinks its shards | `RandomMachineScenarioTest` | 2 of 24 | A shard has one owner |
| A sibling probes the reachability of its own machine | `RandomMachineScenarioTest` | 5 of 24 | Eligible behind a firewall |
| A gateway reports a stale read that a copy of the request has caused | `fault-test`, 2 faults | 1 of 1 | `superseded_applied` twice, and 11 other violations |
| A function reruns on another transport while its earlier execution can commit | `fault-test`, 2 faults | 1 of 1 | `superseded_applied` once, and 7 others |

Without a mutation, 130 seeds with revocations, 100 adoptions and 242 revivals passed. Of 300 seeds with siblings, one was attributed to a fork, and one failed for the first wrong guess below.
A changed schedule found [replaced-owner-forgets-member-id](bugs/replaced-owner-forgets-member-id.md).

## Wrong guesses

- **A sibling can be rolled back alone.** Seed 2009 restored parts of three of five machines, which stopped every shard. A rollback now takes a minority of whole machines.
- **Holds show a wrong network time.** They showed none in 45 runs with the clock mutation. The runs now check each stated time, and restart a machine when its clock jumps.
- **A node sends a revoked member only rejections.** A route lookup that began before the revocation still ends with its routes. That is within the promised 60 s, so the check allows it.
- **A revival loses only writes.** A commit also raises the versions of the keys that it has read.
- **`CarriedProposal` works under random faults.** It proposes at the first recovery's ballot, and seed 1 of `RandomLockBreakTest` met a recovery that proposed `ABANDON` there.
  `RandomRevivalTest` delays no proposal, so it has the carried ones.

## What is left

- Carried proposals meet lock breaks only in `RandomRevivalTest`, and not under the faults of `simulate`.
- The importer needs threads, so only the fault test imports records, and only one full export into a network of one node.
- No random run has the TypeScript client, an upgrade or an expiring credential. The fault test does not kill its gateway.
- The mutations on a delegate's reruns were not run against these checks.
- Only `RandomMachineScenarioTest` puts a sibling behind a firewall.
