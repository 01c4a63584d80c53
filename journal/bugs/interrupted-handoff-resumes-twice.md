# After an interrupted handoff, a shard resumes twice

**Fixed.** **Found by** the simulator's random runs: seeds 101390 and 103587 at ead7aac0 (`not_resumed`).

**How it showed.** The three owners of a shard restarted after they had accepted a successor, and before they
learned of its election. One owner never returned, and another had a new address. Nothing committed within 30 s of
the last fault. Both runs had three active owners again about 30.5 s later. No data was lost.

**Cause.** Two waits and two handoffs followed each other.

1. With a silent owner, `RoleResumer.computeWaitMillis` makes a small configuration wait 10.5 s before it resumes.
2. The next election must adopt the accepted successor. That names incarnations that have ended, and the old
   address. So it starts suspended, and waits another 10.5 s for the same silent owner.
3. A route holds only the address that its configuration names. Clients therefore reach one owner in both epochs,
   and commit only after a second handoff.

With links of 150 to 300 ms, the scenario's first commit takes 36.8 s, and 20.5 s without the interrupted handoff.
With links of 10 to 20 ms it takes 28.8 s. Without the change of address it takes 11 to 13 s.

**Fix.** A successor counts the time since this process began to wait for its predecessor, if it has resumed that, and if each
silent owner is an owner of the predecessor at the same address, and has failed or [lacks the role](wiped-owner-doubles-wait.md) (`RoleResumer.findInheritedWaitStart`). It still
merges from every owner that answers. The wait gives silent owners and the probes of later epochs time to contradict a
restored majority. Both address the node and not the role, so they have had as long as if the store had held the successor from the start.

The scenario's first commit then took 28.0 to 30.5 s. Since the handoff of a resumed role
[needs no lookup and no staging](../restart.md#a-resumed-role-only-elects-its-successor), it takes 19.4 to 23.9 s with nine seeds, and 23.2 to 25.7 s if every link has 300 ms.

**Tests.** `InterruptedHandoffScenarioTest.resumesWithinBoundWithAcceptedSuccessor`, and `successorWaitsForItsSilentNewOwner`
for the limit of the rule. `resumesWithinBoundWithAcceptedSuccessorOnSlowestLinks` has the slowest links.

## With many locks

Seed 401542 at 7a2fded3 lost power while one owner was adding two, with 11 pages of locks pending. The new owners fetch those pages to resume, to join, and for the
next epoch, and each page cost one or two round trips. The shard looked stalled for over 30 s.

**Fix.** During a resumption and its handoff, `DeltaPull` fetches the pages after the first from 8 ranges in parallel. The seed passes with that change alone.
The scenario takes 25.9 to 27.0 s with five seeds on links of 150 to 300 ms. If every link has 300 ms it fell from 61.4 to 34.5 s.

**Second fix.** Three of the four fetches need no value, but each took up to five round trips, because a page of outlines covers only 256 KiB of values.
A reply now has the outlines of up to 16 pages (`DeltaPages.addFollowingPages`), which gave 29.0 s on the slowest links. The ranges also start without waiting for the values
of the first page, which gave 25.0 s with five seeds.

**Cost.** A requester that lacks every value makes the source outline up to 16 pages for each one that it sends. The source adds no page after 20 ms, so that an owner with a slow disk keeps answering.

**Tests.** `resumesWithinBoundIfGrowthWithManyLocksIsInterruptedOnSlowestLinks`, and `SlowOwnerResumptionScenarioTest#resumesWithLocksThatFollowKnownPages`, with a mutation.

**Limit.** The values themselves cross the links once, which is 10 s of that run. Many more megabytes, or a slower link, are [a wait for an owner that answers](slow-minority-delays-resumption.md).
