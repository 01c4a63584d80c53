# Unconfirmed leads

Independent, model-run tests of the fixes, and the work on them, left these leads. None has been reproduced. They come from
reading the code unless a run is named.

## Progress

- In one run of 40 nodes on overloaded processors, a connected watch of three busy keys delivered nothing for 28 s, and four calls overran their timeouts.
- In one run with wide-area delays, nothing committed for 13 s after nine of ten nodes had restarted.
- A member that can only read may defer the writers of a lightly used key for half of the time.
- `set-aside/` can fill a small disk.
- Growth from 1 to 3 owners keeps no margin below the disk limit.
- A new owner that restarts 256 times before it hears of its handoff cannot create the role.
- A simulated sell-out's median rose from 0.85 to 2.0 s, and the cause was not isolated.
- In one run, calls were still often unavailable 8 s after an overload had ended.
- In one outage, a blind `put` that contended at the surviving owner was refused as `conflict`, not as `unavailable`.
- In one run, `leave` took 123 s beside a slow refill, although a fast spare was free.
- An export's pinned rows may make a newcomer refuse a shard that fits.
- Requests of members alone do not speed up a node's agreement on the time.
- An owner's record of a call's latest message is volatile. With one owner cut off and another restarted, a running call can be aborted.
- Growth waits up to 120 s while an owner is overloaded.
- A minority that passes heartbeats but never a page may block a resumption.
- After `pause`, `resume` and `pause` in quick succession, the node may stop before the second handoff has ended.

## Random seeds without a diagnosis

Every failure in [the seeds of 0.3.0](random-seeds.md) has a diagnosis. These older ones reproduce only at their commits.

| Commit | Seed | Failure | What is known |
|---|---|---|---|
| c8224072 | 272117 | `not_resumed` | Nothing |
| c8224072 | 273306 | `not_resumed` | It fits [one-lost-owner-stops-recreated-containers](bugs/one-lost-owner-stops-recreated-containers.md). |
| 08135469 | 311801 | `late_settlement` | One of three owners was lost and two had moved. They resumed after 26 s. |
| 08135469 | 306017 | `not_committed` | The former sole owner of all shards had a lossy link, so it may equal 307859. |

## Tests

- `SourceCopy.finishIfSourceIsUnchanged`, the stalled queue of `JobWindow`, and the missing space margin below 7 owners have no
  test of their own.
- `ForkedOutcomeScenarioTest#forkStopsAfterItsLookupAtRefusingOwner` misses its state with seeds 4 and 5, where the fork never sends the write to the other shard.
- In one run of `SiblingProcessTest` on loaded cores, `leave` refused the last node of a machine 6 s after another machine had started. That one was not yet eligible, perhaps because
  the sibling that relayed its probe had just left. The test now waits for its eligibility.
- `RandomRevivalTest` does not excuse [revival-half-applies](bugs/revival-half-applies.md) where a lost outcome leaves no evidence. Its seed 4 showed that at 0a6fa955, so a change of timing can fail a seed.
- `AgedOutageScenarioTest#shortOutageOfThreeOwnersCopiesNoOldOutcome` fails with seeds 3 and 4. There the other shard loses only one owner, whose substitute makes the documented small copy after 36 s.
- The bound on activations in `formsALargeNetwork` holds on [19 of 20 seeds](bugs/checks-that-cannot-fail.md), so an unrelated change can break it.
- The benchmark divides its figures for each node by the number of nodes that answered at its start, which is too low under overload.

## Restores, revivals and gateways

- A gateway committed nothing for 200 s after two unrelated revivals, for 50 s after a second restore, and for 22 s after nodes had swapped addresses; one run each.
- After a restore, a revival and an import, two retried IDs were refused although their effects had been imported.
- An import confirms revocations at one shard's quorum, so a restored network of many nodes may accept a revoked member for the 60 s that any revocation may take.
  That excludes the revocations of the export that `init --restore` was given.
- A modified member held a lock for 32.7 s with progress messages, in one simulated run.
- A tester recalls that Btrfs before Linux 6.17 loses a birth time in a power cut. A time of 0 counts as unknown; any other would make the store count as restored, so that its node waits.
- A gateway's 403 for its `Host` ends a Java watch for good, although another gateway would serve it.
- A gateway's live heap rose by about 10 kB for each watching member that made a few calls, in runs that were too short to show a bound.
- In one run with a lost shard, the pages of 150 members delayed a gateway's other listings by 3 s, presumably through its memory budget.

## Revocations and limits on memory and disk

All are from reading the code.

- New nodes may become a shard's majority before they have pulled a very large table of revocations, and ignore members until they have.
- Two delegated requests that read large values under locks may each hold a part of the delegate's budget. Both then wait until one falls back to a snapshot and is refused.
- A node that lacks only the margin for a move stays eligible, and is left out of plans for 20 s. About ten of them near a shard may keep it from moving to others. Repairs need no margin.

## From a test of the fixes to IDs and overload

- A gateway that evicts a member's idle client probably drops its unfinished aborts. By reading.
- In one fault run on busy cores, nothing committed for 9 s after the last restart, and little in the overload that followed.
- `ForkedOutcomeScenarioTest#clientThatKnowsChosenRouteReportsNoCommit` misses its state with seed 3. Only three decision owners accept the proposal, because the others know that its lock is from a fork.
  The refusal that the test then gets is true: the ID is aborted, and writes nothing.

## From a test of disk limits

- With every owner above its limit, `status` says "no quorum; 7 of 7 owners active", while `recover` by reading says that every shard has one.
- After the growth of a full network, all 18 nodes were in a cooldown or had declined a shard, four of them empty. No repair should then be possible for up to 10 minutes.
- By reading, `leave` on a network's only machine retires its siblings, and then says that nothing was changed. The next start replaces them.

## From tests of delegates and adoptions

- A delegate draws its ID at the depth of its deepest known route. If the member's receipt is then in another shard, a loss of the delegate's decision shard keeps the member's ID unsettled. By reading.
- A TypeScript commit that every gateway refuses for its host is `unknown` without a message. By reading.

## From tests of the last fixes

- Once, 34 IDs were still open 30 to 60 s after their calls, on 7 cold nodes that shared one core. That was before the fixes of [regional-late-settlement](bugs/regional-late-settlement.md).
- Once, nothing committed for 12.6 s with one of five nodes paused, after restarts and with wrong clocks. Once, appends took up to 10 s after a restart.
- A member's function with over 1 MiB of reads on a busy key timed out at delays of 50 to 300 ms, before and after the fix of its refusal.
- `import --timeout 3m` once reported its timeout after about 90 s, after `recover --create-empty`.
- By reading: the TypeScript client stays on a gateway that answers 401, and an overloaded node may ping only dead machines.

## From a run of CI at 1cf53317

- Once, under a load average of 100, `status-page.test.ts` got *committed* for a committed ID although it had paused two of the three owners, so the page should have named the missing quorum.
  After they resumed, the next lookup showed no *none recorded* in 2 minutes, and then the page showed no *Healthy* in 2 more. The test keeps no node logs, and the cause is unknown.
  The two preceding runs passed. The rules for [slow and saturated nodes](even-load.md#slow-and-saturated-nodes) are new, and could have changed the owners.
