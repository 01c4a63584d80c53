# Read errors that passed made a node discard intact rows

**Found by** an independent, model-run test. **Fixed.**

**How it showed.** For 8 s, 2% of the reads of `rows.db` failed with `EIO`, and no byte changed. A single node lost 6 of 600 acknowledged records for good.
Three nodes on one such volume waited for a revival.

**Cause.** SQLite reports `EIO` as corruption. The node restarted, and one more failed read then sufficed to rebuild the table without that page, or to set the whole store aside.
So did a failed read after the table had been verified.

**Fix.** Rows are given up only if five passes, each on a new connection, lose the same ranges. If SQLite cannot open the table at all, plain reads must also fail at
the same blocks each time. Otherwise the start fails and changes nothing. The supervisor sets a store aside only on that verdict, or for a value that does not parse.

**Rejected.** Retrying each read. A volume that fails every read for a second would still pass for bad sectors. Two passes are too few: by calculation, a store of
10 pages at an error rate of 9% would be set aside in 1 start of 70, and with five passes in 1 of 40,000.

**What is left.** The first version of this fix [missed a device that fails every read](read-outage-discards-rows.md).

**Cost.** A start with lost rows reads the file five times. Every start reads the log once more. Neither was measured.

**Tests.** `ReadErrorTest`. The tester's script kept 600 of 600 records on one and on three nodes, and on one node at a rate of 20%.
