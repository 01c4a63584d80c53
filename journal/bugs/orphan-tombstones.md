# Orphan tombstones deleted and resurrected records

**Problem.** A hashed deletion that matches no row is stored at its exported position. For a key with `/~/` from the other layout that is an *orphan*:
a second row of the key, which commits do not see. Without any fault:

1. A chain (deleted, written, deleted) resurrected 13 of 20 keys, because the scan matched whichever row came last.
2. An export named a rewritten key twice, and its import deleted the live record.
3. A repeated `--overwrite-older` deleted later commits, whose versions had restarted below the deletion's.

The wrong guess was that an orphan is harmless once the export's layout is known. Orphans travel in exports of either layout.

| Option | Verdict (only the last was built) |
|---|---|
| Store no unmatched deletion | The hash does not tell whether the key has `/~/`, so every plain key of 0.2.0 would lose its tombstone, and get bug 3. |
| Refuse such deletions once a shard is open | It breaks the documented import of a chain, for plain keys too. |
| Always store a row's version minus the orphan's | One atomic write, but a restored live record would get a lower version than it had. |
| Add the orphan's distance from the floor in imports and exports | Chosen. The sum is the version of a plain key with the same history. An imported value gets the whole version, and the orphan is then retired with a reserved version. |

**Costs.** Every import with hashed deletions scans the store. A batch with `/~/` keys takes one more read. An export spools deletions and `/~/` keys.

**Limits.** The write and the retirement were [two transactions](orphan-tombstone-import-race.md). A commit that creates a key between the scan and the write of its orphan counts as the later one.
A partial export that lacks one of a key's two rows cannot merge them.

**A later fix.** A `--since` export listed a live key as deleted if it selected the orphan and not the record. Reading had found only a race for that: a commit and an export
between an import's scan and its write. A `--prefix` that omits the key needs no race. The export now spools the omitted live keys with `/~/` too (`OrphanTombstoneExportTest`).

**Test.** `LayoutImportPropertyTest` compares 64 pairs of keys after every import, in two unpartitioned networks, a new one and a restored one.
