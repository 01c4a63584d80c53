# Tombstones can fill a node (open)

A deleted key keeps a row of about 45 bytes, because its version must not fall. An app that writes and deletes unique keys therefore reaches `--disk-limit` with no live record.

**Why they are not collected.** A shard's version floor could replace them. Raising it changes the version of every absent key, also under a lock, so one
shard could refuse a write that the others apply. That needs its own model.

**What an operator gets.** `status` gives each node's `row_bytes` and `tombstone_bytes`, which the digest tree sums with the other totals. Near the limit, a node with
10% or more of tombstones warns, and names the remedies: a higher limit, more nodes, or a new network from an export without its null values.

`StatusScenarioTest#acceptsWritesAfterAnyNumberOfDeletedKeys` is the expected failure.

**Open conditions.** Each deleted key keeps about 45 bytes for ever, so an app that keeps creating and deleting unique keys fills a node. `quorate status` shows their share of the disk, and the remedy.
