# intermittent-fault-test

**Found by** CI, where `FaultTestCommandTest` failed once.

**How it showed.** The run had no violation and printed `passed`. The test then failed on its list of
required counts: `node_logs.stores_found_copied` was 0.

**Cause.** The harness restored a node by deleting its directory's contents and copying a backup in. A node
recognizes a copy by the inode number of `store/`, and ext4 may give a deleted directory's inode to the next
new one. That depends on what other processes create meanwhile. If both restored nodes got their inodes back,
their restores counted as in place, which only co-owners detect, and the required log line was missing. The
product was right in either case.

**Fix.** The harness chooses. `RESTORE` gives its first node a directory that is created before the old one is
deleted, and restores the others in place. Every run now covers both kinds, where it covered either by chance.

A review had ranked a race in the final count of locks first. It was not this failure, but it is real: owners
lock the receipt of a refused ID 15 to 18 s after its last request, which is when the harness counted. The
last count now comes at least 30 s after the load.

A failed run keeps its directory and history, and prints its violations first.

**Other causes of chance in CI**, found by the same review and never seen to fail:

- A cluster's ports were probed and bound later, and were free while a node was killed. `ClusterLayout` now reserves each
  one with the TCP port of the same number (`PortReservationTest`). The other tests let the process choose its port, or take
  one outside both that range and the kernel's.
- The fault test's load continues until each count that its test requires is positive.
- The mutations and the models run at a lower priority than the tests on real processes.
- Two timeouts of 2 and 3 s, within which a real node had to answer, are 10 and 15 s.

The fault test still checks the promised 30 s in real time, and `MassDepartureProcessTest` still bounds the handoffs. Both can
fail on a machine that stalls their nodes.

The full fault test can also exceed its 2 minutes for recovery. It waits until every node is eligible, and a node that loses
contact with its co-owners for the second, third or fourth time without a restart is ineligible for 60, 120 or 240 s
(`Uptime`). Two full runs waited 102 and 120 s. The limit is unchanged.

**Cost.** The fault test takes up to 15 s longer.

**Test.** `DisksTest` checks the inode of each kind of restore.
