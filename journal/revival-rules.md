# The cases of a revival and of a conflict

These are the full rules at fff348e9. [The manual](../docs/protocol/restart.md#revival) has their outline.

## Revival

`quorate recover --invite` replaces the configuration of a shard whose majority is lost:

1. The survivors confirm the loss and stop voting. One merges their copies and becomes the only owner. The shard is *closed*:
   it serves decision records, and takes the [irrevocable writes](../docs/protocol/attempt-recovery.md#proposals-of-earlier-releases) that recoveries deliver. A chosen `COMMIT` restores its receipt.
   So does a record of any shard that names an attempt with a lock: the command searches all nodes for those before the merge.
   A record may have changed again, so each node also stores the last 256 commits that it has applied for each 1/256 of the other shards' receipts.
   For a `COMMIT` that is only accepted, the recovery asks the owners of its keys. It commits if one of them has a version or the outcome of that attempt.
   If none knows the outcome, it commits only if the revival has merged a majority and a quorum of those stores has the accept, because lost or restored owners may have refused the ID.
   Any other ID that is dated before the merge or the [horizon](../docs/protocol/retention.md#clocks) is expired: nobody can lock its receipt. The confirmation of the loss waits for a horizon that is at most 45 s ahead.
   The `ABANDON` of such an ID's attempt also expires a member's ID whose receipt it has locked in another shard.
   It and its successors probe the lost owners, like those of a [small configuration](../docs/protocol/restart.md#restart).
2. The command waits until a quorum of every shard has ended the receipt locks that it held. An attempt keeps that lock until its writes are delivered.
   Later grants of receipts in that epoch name this *barrier*. A coordinator repeats its first read round if it has a lock in another shard, and a grant of its receipt
   names a barrier or an epoch that it did not know at the start. No write under a lock of the lost chain is therefore in flight afterwards.
   A receipt has the position of its first written key. The command reads all receipts from a quorum of every shard, and asks the owner whether it has that write or a later version.
   After a conflict, only the write itself counts for a receipt in another shard, unless both shards are closed and had the same single rival, whose route no client can combine with theirs.
   Without the write, or if an earlier release has stored no position, a quorum replaces the receipt by an expired one.
   The attempt's other writes still apply. A call therefore reports an earlier commit only once a quorum has confirmed its receipt.
3. A handoff gives the route a *version floor*: the microseconds since 2026. In a first revival, or if the clock is behind a known floor, version or commit,
   the floor is also at least 2^39 above all known floors and versions. The owner chooses it in step 1, and
   every source stores it, so a later revival passes it without that owner. From then on the shard refuses the lost chain's writes.
4. The owner moves each record and write lock above the floor, at its distance from the previous floor. A key without a row has the
   floor as its version. Receipts and imported versions from 2^60 up stay as they are. The owner then waits until the clock has passed each version that is at most 50 s ahead of it.
5. A second handoff opens the shard.

Each of the last three steps starts at a request of the command, so a shard whose command has stopped stays closed.

## Conflicts

Two chains *conflict* if both resumed their last common epoch and their shards overlap. A revival has a random ID, which all shards of its command share, and lists
those that it knows. Two revived chains conflict, whatever their epochs, unless one lists the other's latest revival.
Until it opens, a revived route also has a *lost epoch*: the latest one that it knew to have served. It conflicts with a chain that has passed that epoch.
An opened route keeps that epoch and the time of its merge, and conflicts with a chain that has resumed that epoch or a later one since then.
An owner that the revival has neither fenced nor rejected keeps its role and its locks until the opening. A majority of such owners elects a successor, and so causes that conflict. A minority cannot.
Two chains that have each been adopted since they diverged always conflict. A revival also lists the adoptions that it knows, and conflicts with a chain of a lower generation whose latest adoption it does not list.

A route stops nothing, and a cache keeps the route that it has. A client leaves a silent revival for its rival, but an opened one only for a higher version floor. An owner that sees a conflicting route sends its own configuration to
that route's owners. A present or former owner stores such a *report*, stops voting, keeps its rows, and repeats the report to the owners of both
chains every 1.5 s. Members cannot report. Only a [revival of one branch](../docs/recovery.md#ending-a-conflict) restarts the shard.

No chain prevails, whatever its owners, prefix or clocks. A route that release 0.3.0 has stored may *reject* a configuration and its predecessors, which makes them a fork.
