# One POST from a browser committed twice

**Found by** an independent, model-run review of the libraries, and shown in Chromium.

**How it showed.** A connection was reset before the answer to `POST /v1/transactions`. Chromium sent the request again, and one `add` applied twice.

**Cause.** Each copy gets a new ID, and nothing in a copy tells it from a second call.

**Fix.** The endpoint refuses a request with an `Origin` header, which a browser sends with every `POST`, also to its own origin.

**Cost.** A web app needs `POST /v1/ids` and a `PUT`, as the TypeScript client always did.

**Test.** `GatewayGuardTest#refusesTransactionWithoutIdFromBrowser`, and `cross-origin.test.ts` in Chromium.

**Left.** The gateway cannot recognize another HTTP library that repeats a `POST` by itself.
