# Another request under a committed ID was reported as committed

Found by an independent, model-run test of retries. In each case the caller's write did not exist.

| Case | Cause | Result |
|---|---|---|
| TypeScript, after a failed first request | The client ignored every error of a later request, also `id_reused` | Fixed: it rejects with that error |
| A Java function under the ID of a fixed request | A function never looked at the receipt's fingerprint | Fixed |
| Over HTTP, a function under the ID of an empty request, or the reverse | The client sent an empty request as a function's, because the gateway took no other | Fixed: it sends `allow_empty` |
| An ID whose receipt a revival has restored from a decision | The decision omitted the fingerprint, because other members see it | Fixed: nodes remove it for those members (`FingerprintFilter`), and a delegate's receipt equals its member's. It costs 9 bytes in each `COMMIT`. If the decision is of 0.3.0, or is inferred from a record or its lock, see the last row |
| A Java function under the ID of another function | The same | Open |
| An ID that release 0.1.0 committed | Its receipt has no fingerprint | Fixed: every request and function under it is expired, and its resolution stays committed. The cost is that a true retry is expired too |

**Fix.** One bit of the fingerprint, which earlier releases always set, is now clear for a fixed request.
A function under such an ID throws, unless it ran and made the same request. The receipt does not grow.

A model-run reading found that a member could pass the filter by naming its own ID with another's attempt. A cached decision is therefore redacted for every member
(`DishonestClientScenarioTest#subscriptionRevealsNoKeyValueOrFingerprint`).

**Why not compare functions.** Let one program retry a function that picks a free tool, and picks the saw
the second time. Let another run a second function, which books the saw. The library sees the same calls
in both, and must answer committed to the first: a repeat is promised that answer, and after an error
the program might book again under a new ID. Storing the keys or the function's class would not help.
A correct retry may read other keys, such as today's, or come from the next build of the app.
`byEarlierCall` does tell that this call wrote nothing.

**Failed attempt.** Comparing every function's request with the receipt was built. It rejects the second function, but also the retry of one function that computes another value
(`retryOfFunctionMayComputeOtherWrites`). That caller is told to use a new ID for a transaction that has committed, and would apply it twice.
A refusal is no permitted ending for either history, because it says that the ID has not committed.

**Tests.** `RevivedOutcomeScenarioTest#restoredReceiptHasFingerprintOfRequest` and `keepsDelegatedCommit`; `TransactionResultsTest#acceptsOnlySameWritesFromFunctionUnderIdOfFixedRequest` and
`retryOfFunctionMayComputeOtherWrites`; `QuorateHttpClientTest#emptyCommitIsFixedRequest`; in TypeScript, "rejects another request under a committed ID after
a failed request"; `StoreFixtureTest#expiresRequestUnderIdWhoseReceiptHasNoFingerprint`.
The open case is `TransactionResultsTest#rejectsOtherFunctionUnderCommittedId`.

**Open conditions.** An app runs a Java function under an ID that a different function has committed. The call reports a commit and writes nothing. So does a function under the ID of a fixed request that a release from 0.2.0 to e081b48a has committed.
