# A commit was rejected although it had applied

**Found by** an independent, model-run review of the libraries, and shown in Chromium.

**How it showed.** A member was revoked between a `PUT` and Chromium's resend of it. `commit` rejected with 401, which meant that nothing had changed.

**Cause.** The client took one `fetch` for one transmission. The Java client made the same assumption about proxies, for a 401 without an ID and for a 403
from a gateway's `--allow-host`.

**Fix.** Only an error that every gateway would give proves that no copy has committed. A 403 for another member's ID now names that ID. After any other error,
TypeScript returns `unknown` with the cause. Java's `CredentialException` and TypeScript's `GenerationChangedError` name the ID, and Java tries the next gateway after such a 403.

**Cost.** A commit with a wrong token is `unknown`, although it changed nothing.

**Test.** `contract.test.ts`, `ClientContractTest#credentialErrorAfterCommitNamesTransaction` and `#refusedHostAfterCommitIsNoForbiddenCall`.
