# Two credits to one key were forbidden

Found by an independent, model-run test of credentials.

**Symptom.** A member paid one payee 5 and then 3 in one function, each with the minimum 0, and was
refused as `read_forbidden`.

**Cause.** The function folds them into an `add` of 8 with the minimum 3, and every minimum other than 0
needed `read`.

**Fix.** A minimum from 0 to the delta needs no `read`. It is the guard of a smaller `add` with the
minimum 0, which the member may send anyway, so it reveals nothing more.

**Test.** `DelegationProgressScenarioTest.creditNeedsNoReadForMinimumUpToItsAmount`.
