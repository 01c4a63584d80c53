# One ID, one outcome

**Problem.** Release 0.1.0 gave four wrong answers about IDs. A second request under a committed ID
was reported as committed. A refused ID could commit when replayed. An ID that had committed through
a gateway was refused to its creator, who assumed that it was unused. After an export and import, a
retry paid again.

## Final refusals

| Option | Verdict |
|---|---|
| Write an aborted receipt for every refusal | Rejected. A transaction without a quorum could then only be unknown, which breaks promise 5. |
| Bind the ID to its creator, which stops using it at its first final result | Chosen. It costs the owners nothing. |
| Keep the binding across restarts, in the outbox | Not built. Each refusal would need a sync, and a restored state directory would reopen a refused ID. After a restart, a retry resolves the ID instead. |

A client tracks 65,536 open IDs. Evicting the oldest would refuse an app that creates its IDs in
advance, so past the limit it issues portable IDs unless the oldest is an hour old.

## The layout

A UUIDv7 has 74 free bits. At 3,000 IDs a second, about 1.4e11 pairs a year share a millisecond, so 50
random bits collide once in 8,000 years. The other 24 are a hash of the rest, the network and the
binding. Separate fields for a format marker, a network and a binding did not fit: with 13 bits of
marker, one foreign UUID in 8,000 would have been rejected.

**Wrong first plan:** reject every ID without this network's tag. `quorate new-id` works without an
invite, the HTTP API accepts any UUIDv7, and the IDs of 0.1.0 have no tag. An untagged ID is dangerous
only where an export was imported, so an import leaves a mark and untagged IDs pay one round trip to
look for it. The mark is a receipt, because a record would appear in exports and counts. Comparing an
ID with the network's creation time would fail whenever the new network is started before the old
one stops.

An ID made without an invite is judged by its time, so a clock that was ahead by more than the gap
between its commit and the import let it pay again.

| Option | Verdict |
|---|---|
| Commit no such ID before network time reaches it | Rejected. A clock that is a minute ahead would stop a script in every network. |
| Measure its age on the caller's clock too, and expire it if it is ahead of both clocks | Built (last in da1d1ec), and wrong. The ID paid again if the retry came from a correct clock once its date had passed. It let a clock decide an answer. |
| Put the highest such ID into the export | Rejected. It needs a scan of the outcomes, and `importRecords` takes records with no summary. |
| Expire every such ID after an import | Chosen. `new-id` then needs the invite in that network. This was first rejected as a break of 0.1.0's scripts, but its manual sets `QUORATE_INVITE` for them. |

The network's own IDs are judged by a watermark; see [that bug](bugs/own-id-reapplied-after-import.md).
One that [a local clock dated](bugs/postdated-id-passes-import.md) has 12 fixed bits, and so 38 random ones.

## The decision shard

In one partition of 20 nodes, only 81% of the bookings whose records had quorums committed, because
the ID was drawn for a nearby shard. An ID is now drawn into a shard of its keys, and
`runTransaction(function)` delays the draw until the function has named some. An ID that is created
without keys goes to a shard that answered last, which a partition can still cut off. Moving a
decision record after the draw is unsafe: another client would abort the ID in the original shard.

## Nested transactions

Forbidding every transaction inside a function would break an unrelated write, and tests that cause
one conflict through a second client. Only a transaction on a key that the function has read is
rejected: at once on the same client, and in its second execution on another. One that runs on a
thread which the function started itself is not detected.
