# A repeated request attributed a commit to the wrong call

**Found by** reading the HTTP client, and reproduced with a proxy that drops responses.

**How it showed.** A call commits, loses the response, and repeats its request, which finds the commit. The result had `byEarlierCall`,
which tells the application that nothing of this call was written, unless the same client's `createTransactionId` had made the ID.
Conversely, that client claimed a commit that another client had made under its ID. TypeScript never claimed such a commit. No ID applied twice.

**Cause.** The receipt did not say which call made it, so the Java clients guessed by counting their own calls under their last 4,096 IDs.

| Option | Result |
|---|---|
| Count the calls of portable IDs too | Not built. It claims more commits of other clients, and misses IDs that were created elsewhere. |
| Add a call ID to the receipt | Not built. Every receipt grows for the whole retention period. |
| Put a random tag into the 23 bits of the fingerprint that delegated calls already randomize (chosen) | No stored byte or message is added, and the counts are deleted. Two calls under one ID draw the same tag once in 8,388,607 times, and then both claim the commit. |

`QuorateClient` draws no tag, because its one coordinator knows its own attempts. The tag decides no outcome, so it was not modelled.

**Tests.** `QuorateHttpClientTest#onlyCommittingCallClaimsCommitDespiteLostResponses`; in TypeScript, "claims only its own commit after a lost response".
