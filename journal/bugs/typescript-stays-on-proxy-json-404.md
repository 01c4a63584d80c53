# The TypeScript client stays on a proxy that answers 404 in JSON

**Fixed.** Found by an independent, model-run test.

**How it showed.** The proxy of the first URL answers `{"status":404,"error":"Not Found"}`. Every read fails beside a healthy second gateway.

**Cause.** `readFailure` takes any JSON with `error` for a gateway's.

**Fix.** As in Java, only bad input and a rejected credential or right are permanent. Any other error moves to the next gateway.
The header `Quorate-Clock-Ms` would not do, because a gateway omits it from some errors.

**Cost.** A URL with a wrong path fails at the timeout, and not at once.

**Test.** `failover.test.ts`.
