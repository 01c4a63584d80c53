# Repeated pages crowd out a copy under a low bandwidth limit

**Found by** an independent, model-run test of the fixes to handoff.

**How it showed.** Three nodes with `--bandwidth-limit 128K` held 8 MB and took a few writes a second. Two new
nodes had not become owners after 220 s.

**Cause.** A page that waits more than 10 s for the link is built again for the retransmitted request. The
transport drops a message that is already in transfer, but each write changes the page's cursor, so the copies
differed. They took bandwidth from the later pages, which were then repeated too.

**Fix.** The transport drops a page while another for the same request is in transfer.

**Result.** In one run each, with writes of 48 kB/s, the new nodes had 10 and 12 of 20 MB after 240 s without the
fix. With it they were appointed after 200 to 220 s.

**A second cause.** The new nodes still never caught up. During a staging each remaining owner also pulled every change from each
co-owner, although it gets those commits itself. In the simulator that took about 240 of the three sources' 384 kB/s.

**Its fix.** Once a background delta has outlasted its interval of 1.5 s, an active owner advances its cursor by comparisons, which move
only the rows that it lacks. On fast links nothing changes. The test's script then had 5 active owners after 149 s, in one run;
just before the fix it had 3 after 240 s. The simulator took 160 s, against more than 300 s.

**Not kept.** Comparisons at the new owners too took 140 s. With small records they would read a leaf for each changed row.

**Limit.** Each source still sends every change to each new owner, so the copy slows as those bytes approach the limit. The CPU cost of
the comparisons was not measured.

**Tests.** `BulkTransferTest.ignoresNewerPageForSameRequestOnlyWhileInTransfer` and `BandwidthLimitScenarioTest`.
