# A node behind a NAT stays out after a restore onto a new disk

**Open.** Found by an independent, model-run test.

**How it showed.** A backup is restored onto a new volume, at the same host, path and addresses, behind a NAT. The node stays out as a copy of its own address until an operator confirms it.

**Cause.** `StoreLocation.computeMachineHash` includes the serial number of the data directory's disk.

**Fix to try.** The same as for [a copy in a second container](copy-in-second-container-joins-original.md).

**Test.** None. It was shown with loop devices and address translation, and no in-process test was tried.
