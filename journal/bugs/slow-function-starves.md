# A slow function starved on a key with guarded updates

Open in part. Two leads from an independent, model-run test of the commit protocol, both reproduced in the simulator.

**Symptom.** A function reads a key that gets 3 credits a second, computes, and writes another key. It reran until its timeout of 20 s and was
refused. Nothing was lost or answered wrongly. On 3 simulated nodes that took 1.5 s of computation on a LAN, 1 s for a member, and 3 s on a wide-area network.

**Cause with a full invite.** `Attempt.finishRead` releases the read locks after 3 recovery delays, which is 1.2 s on a LAN. A credit then changes the
record, so the function reruns. The delay doubled after a recovery, but not after such a release, so each rerun had the same limit.

**Cause for a member.** The [barrier](member-read-and-write-starves.md) starts at 8 round trips and doubles once for each rerun,
and the rerun did not wait for its start. The barriers that were too short or too late used up the member's quota. Beyond it,
`MemberBarriers` covered only a key that had a pending lock when the request arrived, which is rare on a LAN.

**Fix.** All parts affect progress only, since the commit validates its reads.

- `RecoveryDelay` also doubles after such a release, until a function has at least 4.5 s.
- A rerun keeps its locks for twice the time that the function has taken, up to 10 s. A delegate keeps its limit of 5 s.
- After its second conflict, a member's slow function gets a barrier that is sized from its measured time, and reruns when that starts.
- Beyond the quota, a key with a commit in the last 4 s counts as busy.

**Cost.** A slow function delays the other writers of its keys for its own time: for at most 10 s for each read.
If its client vanishes, the recovery starts up to 2.3 s later. Both figures are from the constants.

**What is left.** A function that outlasts those limits still starves, because its rivals must commit too. [Early delegation](../early-delegation.md) has since replaced the member's barrier,
under which its first read of the busy key took 8 to 13 s on a wide-area network. Compute before the transaction, and keep the function short.
A member with only the right `read` has 1 s, because its longer locks [made writers fail](delegated-function-starves.md).

**Tests.** In `SlowFunctionScenarioTest`, `functionCommitsAmongCredits` and `memberFunctionCommitsAmongCredits` failed without the fix, and the member's
case of 3 s fails without its last part. `slowMemberFunctionCommitsAmongCreditsOnWideAreaNetwork` failed until early delegation.

**Open conditions.** A function reads a key that gets a few updates a second, and then computes for over 10 s. It reruns until its timeout and is refused. The limit is 5 s for a member with partial rights, and 1 s for one that has only the right `read`.
