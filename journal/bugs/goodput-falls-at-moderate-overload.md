# Goodput has halved at 5 times the capacity

Open. Seven real nodes on one shared core commit 10 bookings a second under that load, against 19 before the [new admission](../admission-control.md#real-nodes), which has the suspected causes.

**To try.** A build without the last three steps of that entry committed 21.5, so measure each of them on a quiet machine. One, the slower growth, has been undone since.

**Test.** None. The simulator shows a gain under the same load.
