# The right `own`

**Problem.** A member who could book a calendar could overwrite another member's booking, and a hold could not expire.

**Decision.** The owner and the expiry are the value's first line, so the stored record, locks and votes do not change. Such a member may lock nothing, so a delegate
commits for it. The delegate checks the stored value where it checks guards: on the records that each attempt has locked.

| Where to check | Verdict |
|---|---|
| At the record's owners, when they vote | They would need the member's credential and one time; a stale owner would vote on another value. |
| In a transaction function of the delegate | Correct, but a function's reads cost a validation round. |
| With the guards, under the read lock that a blind put takes anyway | Chosen. A request with an expected version takes that lock too. |

The write names the version that was checked, so a takeover between the check and the commit abandons the attempt. The delegate's network time decides an expiry; a wrong time shifts it.

The first version checked nothing, because `ObservedBody` did not forward the member. `OwnedRecordScenarioTest` showed that. There is no model, and the random runs do not use the right.
