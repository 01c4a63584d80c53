# An owner that restarts above its disk limit never rejoins

**Found by** an independent, model-run test of ownership and storage.

**How it showed.** Three nodes exceeded `--disk-limit 4M`, one was restarted, and every record was deleted.
120 s later that node was still suspended, and had all the deleted values.

**Cause.** An owner above its limit counts as draining, and `HandoffPlanner` names a new incarnation only for
a live owner. With no replacement there is no handoff, and a suspended role does not reconcile.

**Not fixed.** No fix was attempted.

**Test.** `RepairDelayScenarioTest.rejoinsAfterRestartAboveDiskLimit` is expected to fail. Below the limit,
the owner rejoins.
