# A member's ID has no outcome after a timeout before its delegation

**Open.** Found by an independent, model-run test.

**How it showed.** With no fault, a member with `own` commits with a timeout below one round trip, and gets `unknown`. After 45 s a peek still gives `unknown`. A resolution aborts the ID.

**Cause.** Only `Delegation.sendStep` sends the notices that make the decision owners abort the ID, and the selection of a delegate stores nothing. It is a case of [`unknown-id-never-settles-unasked`](unknown-id-never-settles-unasked.md).

**Fix to try.** Send the notices with the selection.

**Test.** `UnaskedIdScenarioTest#settlesIdWhoseCallTimedOutDuringSelectionOfDelegate` is expected to fail.
