# An ID belongs to one generation

**Problem.** In 0.2.0 only an import stopped an ID from applying twice, and only from its start. A retry that reached an adopted copy or a new network
earlier committed again. The import's own rules also expired IDs that were seconds old: one of a client that no node had answered, and the next
ones of a running client after an export from the future.

## Adoption

The tag hashes the generation, and an adopted generation locks no ID without its tag. Generation 0 keeps the tags of 0.2.0, so stored IDs stay valid there.

The owners check a member's tag against the sender, so the first design left members unable to read their own outcomes from before an adoption.

| Option | Verdict |
|---|---|
| A tag for the subject, and a second one for the generation | Rejected for this purpose. 16 more bits leave 14 random ones for two IDs of one member, millisecond and shard at full scale. They were [added later](bugs/restored-member-id-reported-aborted.md), with a check for duplicates. |
| Let members read every member's receipt in an adopted generation | Rejected. A read of another's receipt has no fingerprint, so a different request under an old ID would be reported as committed. |
| The invite lists its last 4 adopted generations, and 0 is always implied | Chosen. A member may read, but not lock, its IDs of those generations. An older ID is expired. |

## Import

A new network cannot recognize another network's ID ([the options](bugs/id-reapplied-after-import.md)), so the import yields. Under the watermark, a
quorum of each shard waits for its foreign receipt locks and scans its receipts. `Import.tla` holds with 737 states. It fails if the scan precedes the
restriction, ignores locks, or asks one owner. The last was a wrong guess: an owner that has merged a majority seemed to suffice, but it may drop a committed lock
once a quorum has the write.

- An aborted foreign ID refuses the import too, because its caller was told to retry with a new ID.
- An earlier scan without the watermark spares a refused import's network the restriction.
- The first version checked only before a write. The known reproduction writes nothing, because the retry has created the record and the import skips it. A skipped line now checks too.
- Lines without an export's last line count as foreign. That refuses a selection in a network whose apps use library UUIDs; dropping the versions avoids it.
- Every import still sets the time watermark, although an export from elsewhere holds no ID of this generation. It is the only rule for another network's member IDs when an administrator resolves them.

**Limit.** The scan sees only the outcomes of the retention period.

## IDs that a local clock has dated

0.2.0 marked such an ID, and expired it after any import, for ever.

| Option | Verdict |
|---|---|
| Expire it only in shards that were revived before the import | Rejected. A restore that keeps its invites is a revival, so the wrong answer would stay common. |
| Commit it only once network time has reached its date | Chosen. Its date is then as good as any other's. 0.2.0 rejected this because it "stops such a client", but only one ID is refused: the client has the time by then. |

The new rule has another mark. The old mark keeps its meaning, because 0.2.0 may have committed such an ID before its date.
