# An unknown ID that no owner has seen gets no outcome

**Open.** Found by a model-run reading of the docs and the journal.

**How it showed.** All requests of a call with a portable ID are lost, and its result is unknown. The ID has no stored outcome 30 s after the network's return, and gets one only when it is resolved.

**Cause.** Owners abort only the IDs for which they hold a lock.

**Fix to try.** Have a running client resolve its unknown IDs in the background. That cannot cover a client that has vanished.

**Test.** `UnaskedIdScenarioTest#settlesIdWhoseLockRequestsWereLost` is expected to fail.
