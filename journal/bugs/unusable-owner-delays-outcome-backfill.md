# An owner that cannot serve old outcomes delays their copy

**Found by** an independent, model-run test of recovery from faults.

**How it showed.** Three of 7 owners had been refilled without their old outcomes. A fourth then restarted with an empty store, or
its disk filled. Old IDs got no answer for 96 to 101 s, and no handoff could repair the fourth owner.

**Cause.** `OutcomeBackfill` waits 100 s while 4 owners have the outcomes. It counted every owner that was neither suspected nor
suspended, also one without the role, one that was still joining, and one with a failing disk.

**Fix.** An owner with a failing disk does not count. One that has not reported its activation counts only in the first 5 s of an epoch.
On seven processes, old IDs now get no answer for 11 s with the empty store, and for 7 s with the full disk.

**Cost.** If an owner needs more than 5 s to become active, the others may copy old outcomes that a short outage would have spared. Not measured.

**Test.** `OutcomeBackfillScenarioTest`, and `mutations/growth.toml`.
