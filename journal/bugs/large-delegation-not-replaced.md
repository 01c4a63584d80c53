# The delegate of a large request was never replaced

Found by an independent, model-run test of credentials.

**Symptom.** A member put 100 kB after its delegate, 1 of 3 nodes, was killed. The call ended `Unknown`
or `unavailable` after its whole timeout.

**Cause.** A request above 11 KiB may upload slowly, so it waited for its delegate until the call's
deadline.

**Fix.** During such a request the client asks the delegate for its state every 2 s, and replaces it
if that gets no answer. The timeout doubles with each replacement, in case the upload itself delays the
answer.

**Test.** `DelegationProgressScenarioTest.largeRequestGoesToAnotherDelegateAfterCrash` and
`slowUploadKeepsItsDelegate`.
