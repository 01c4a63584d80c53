# An unknown ID that no owner has seen gets no outcome

**Fixed for a client that keeps running.** Found by a model-run reading of the docs and the journal.

**How it showed.** All requests of a call with a portable ID are lost, and its result is unknown. The ID has no stored outcome 30 s after the network's return, and gets one only when it is resolved.

**Cause.** Owners abort only the IDs for which they hold a lock. The call tried to abort its ID, and gave that up at its timeout.

**Fix.** The client resumes that abort 20 s later, and repeats it until the ID has a receipt (`UnfinishedAborts`). It does the same for a call that reached no node.
Owners treat it like the abort of their own timers, so they refuse it while another client's retry runs. A retry on the same client cancels it.

**Cost.** One attempt for each such ID. An app that keeps its client, and retries an unknown ID over 20 s later, now usually gets `Refused`, as it did if an owner had seen the ID.

**What remains.** A client that exits first leaves no trace of the ID. The network cannot tell that history from one without the call, in which
the same portable ID may still commit, so the ID gets its outcome when it is resolved. So does each one beyond 4,096 of one client.

**Tests.** `UnaskedIdScenarioTest` and `mutations/unfinished-aborts.toml`. Real nodes were not run.
`UnaskedIdScenarioTest#settlesIdOfClientThatExitsBeforeItsAbort` is expected to fail.
