# A peek missed a commit that had just been reported

Found by an independent, model-run test of the commit protocol and the gateway.

**Symptom.** Right after `PUT /v1/transactions/ID` had answered `committed`, a `GET` of that ID answered `unknown`, which means running, never used or expired.
That happened for 27 of 1,000 commits on 3 nodes with no node fault. With one node cut off from its co-owners, the answer also went from `committed` back to `unknown`.

**Cause.** The peek read the committed records of a quorum. When a commit is reported, its receipt may be a record only at the learner, and still a lock at the other owners.

**Fix.** An accept stores the receipt's change in that lock, so a chosen outcome is a change or a record at a quorum. A user's peek counts no owner that has
such a change, and asks it again (`CommittedRead.fetchDecidedReceipt`). It prompts no recovery, and does not wait for a function, whose lock has no change.
The project's settlement checks keep the peek that does not wait, because a wait would hide a late outcome.

**Cost.** A peek of an ID that has proposed waits for its outcome, or is unavailable at its timeout. Not measured.

**Tests.** `PeekScenarioTest`, in which the earlier read answers `UNKNOWN` in the same state, and its mutation.
