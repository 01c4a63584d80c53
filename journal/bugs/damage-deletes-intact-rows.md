# One damaged byte made a sole owner delete all of its records

Found by an independent, model-run test of recovery and restore.

**Symptom.** One byte changed in the page of `rows.db` that holds the roles of a single-node network.
The salvage kept all 2,000 records, and 25 s after the start none was left. No warning said so.

**Cause.** `RowCollector` deleted every range that no role needed. It took the absence of a role as
proof that other nodes had the rows.

**Fix.** Each deletion now has a proof, or sets the records aside first (`UnverifiedRows`):

| Rows or files | Before | Now |
|---|---|---|
| Of a retired role, with a later route of its generation | Deleted | Deleted |
| Of an unfinished copy, whose sources had a quorum | Deleted | Deleted |
| Without a role, after damage | Deleted | Kept until other owners are known, then set aside. A revival can use them. |
| Of a role that retired only because a co-owner had | Deleted | Kept until a later route is known |
| Of a fork, or omitted by a revival | Deleted | Set aside |
| The store of a node that leaves | Deleted once it had no role | Deleted after the above |
| A quarantined store | Deleted once the node had any active role | Kept on a sole owner, and after a revival |
| The oldest of three quarantined stores | Deleted | Kept; the second is deleted, which started empty |

The records go to files in the import format, one for each page. A table in the store would have been
atomic with the deletion, but it would count against the disk limit, vanish with `leave`, and need a
command to read it.

**Cost.** The files are written on the event loop, one sync for each page of 192 KiB; not measured.
They hold a whole copy, since a node cannot tell which records the network has, and they keep values
that are deleted later.

**Tests.** `RowDeletionScenarioTest`, with the mutations in `deletion.toml`.

The same class read pages of 512 rows whatever their size, so deleting a former shard of 256 KiB values
exhausted a heap of 128 MiB. A page now also ends at 192 KiB
(`replacedOwnerDeletesLargeRecordsOneAtATimeWithoutArchive`).
