# The ID of a declined TypeScript function could commit

**Found by** an independent, model-run test, on real processes.

**How it showed.** A request under the ID of a `declined` refusal committed, for 5 of 5 IDs.

**Cause.** The client refused a portable ID by itself, after a decline or a conflict between two reads, and never aborted it.

**Fix.** It resolves the ID first, as the Java client does. If that times out, the result is `unknown`.

**Cost.** One request and one stored outcome for each such refusal. Not measured.

**Test.** `contract.test.ts`
