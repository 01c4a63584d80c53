# The TypeScript client stays on a proxy that answers 404

**Open.** Found by an independent, model-run test.

**How it showed.** The first of two URLs is a proxy that answers 404 in HTML, as during the restart of a container. Every call rejects, and none tries the second URL.

**Cause.** `isPermanent` accepts a 4xx that lacks the gateway's JSON.

**Fix to try.** Treat a response without that JSON as transient, as the Java client does.

**Test.** `failover.test.ts` is expected to fail.
