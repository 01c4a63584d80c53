# A revival listed a member's commit only under its delegate's ID

**Found by** an independent, model-run test of the operator's tools, in one revival. The simulator then showed it with one of three seeds.

**How it showed.** The list of transactions in doubt had an ID that no application had seen, and lacked the member's, although the survivor had received the outcome with both.

**Cause.** An owner skipped every receipt key in an outcome that it already knew. That was meant for the attempt's own receipt. An owner that counts the accepts
learns the outcome before any message names its keys, so it stored nothing for the member's receipt if it had missed that lock.

**Fix.** A repeated outcome skips only the attempt's own receipt.

**Cost.** One more row lookup and request for a sync for each repeated outcome of a delegated attempt; not measured.

**What remains.** If no survivor has received either the lock or the outcome with its keys, nothing names the member's ID. It then resolves as expired, and its keys are listed.

**Test.** `AnnouncedCommitScenarioTest#listsIdOfMemberThatOnlyRepeatedOutcomeNames`.
