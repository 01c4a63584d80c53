# A redirect dropped the invite of a TypeScript client

**Found by** an independent, model-run test, once.

**How it showed.** After a redirect to a gateway with no token, a member wrote a forbidden key.

**Cause.** `fetch` follows a redirect, and removes `Authorization` if the origin changes. The gateway then served the request with its own access.

**Fix.** The client follows no redirect, like the Java client, and its error says so.

**Cost.** `url` must name the gateway's final address.

**Test.** `contract.test.ts`

**Failed attempt.** A redirect first was a permanent error. A second model-run test showed that a proxy's maintenance page then ended the failover. It is now transient (`failover.test.ts`).
