# An owner that restarts above its disk limit never rejoins

**Found by** an independent, model-run test of ownership and storage.

**How it showed.** Three nodes exceeded `--disk-limit 4M`, one was restarted, and every record was deleted.
120 s later that node was still suspended, and had all the deleted values.

**Cause.** An owner above its limit counts as draining, and `HandoffPlanner` names a new incarnation only for
a live owner. With no replacement there is no handoff, and a suspended role does not reconcile.

**Fix.** A restarted owner that is draining and has no replacement rejoins like a live one.

**Cost.** One more handoff for such a restart.

**Test.** `RepairDelayScenarioTest.rejoinsAfterRestartAboveDiskLimit`.
