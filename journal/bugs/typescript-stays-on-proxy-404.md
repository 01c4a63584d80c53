# The TypeScript client stays on a proxy that answers 404

Found by an independent, model-run test.

**How it showed.** The first of two URLs is a proxy that answers 404 in HTML, as during the restart of a container. Every call rejects, and none tries the second URL.

**Cause.** `isPermanent` accepts a 4xx that lacks the gateway's JSON.

**Fix.** A response without that JSON is transient, unless its status rejects the input. That includes a redirect.

**Cost.** A wrong URL fails at the timeout, and not at once.

**Test.** `failover.test.ts`
