# A member's ID has no outcome after a timeout before its delegation

**Fixed for a client that keeps running.** Found by an independent, model-run test.

**How it showed.** With no fault, a member with `own` commits with a timeout below one round trip, and gets `unknown`. After 45 s a peek still gives `unknown`. A resolution aborts the ID.

**Cause.** Only `Delegation.sendStep` sends the notices that make the decision owners abort the ID, and the selection of a delegate stores nothing. It is a case of [`unknown-id-never-settles-unasked`](unknown-id-never-settles-unasked.md).

**Fix.** The same as there: the client finishes the abort. Notices with each selection were not built, because they would store a register and cause an abort for every call that overloaded owners then refuse.

**What remains.** A member that exits within 20 s of that result leaves the ID open until it is resolved.

**Test.** `UnaskedIdScenarioTest#settlesIdWhoseCallTimedOutDuringSelectionOfDelegate`.
