# One machine's wrong clock becomes the network time

Fixed. Found by an independent, model-run test on real nodes.

**Symptom.** Three machines had 1, 1 and 4 nodes, and the third restarted with its clock 1 hour ahead. A member then replaced another's hold of 10
minutes.

**Cause.** The median and the test for agreement counted one sample for each node.

**Fix.** `NetworkClock` keeps one sample for each machine, and a node ignores the clocks of its siblings. See [the other
counts](../counting-machines.md).

**Cost.** A sibling on the only machine of a network tells the time up to 3 s later after its start.

**Tests.** `UnequalMachinesScenarioTest.wrongClockOfOneMachineIsNotNetworkTime` and `machineThatRestartsCutOffTellsNoTime`.
