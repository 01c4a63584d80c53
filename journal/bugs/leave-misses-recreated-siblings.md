# `leave` reports "may be deleted" while new siblings have the only copy

Fixed. Found by an independent, model-run test on real nodes.

**Symptom.** The process of a machine with `--nodes 8` restarted during `leave`. The command exited with 0, and deleting the directory lost up to 6 of
8 shards.

**Cause.** Each start replaces the retired siblings, and the remaining nodes handed their shards to the new ones. The command had listed the siblings
once, and the process ended with its first node.

**Fix.** The command retires siblings until none is left, before and after the first node, without which no start can create one. The process runs
until all its nodes have left. A start on a directory whose first node alone is retired names the command that finishes it. After the leave of one
sibling the command no longer says that its directory may be deleted, because the next start may use it again.

**Cost.** None.

**Tests.** `SiblingProcessTest.leaveRetiresSiblingThatRestartHasReplaced` and `siblingsLeaveAfterFirstNodeHasRetired`.
