# The TypeScript client stays on a proxy that answers 404 in JSON

**Open.** Found by an independent, model-run test.

**How it showed.** The proxy of the first URL answers `{"status":404,"error":"Not Found"}`. Every read fails beside a healthy second gateway.

**Cause.** `readFailure` takes any JSON with `error` for a gateway's.

**Fix to try.** Recognize a gateway by its header `Quorate-Clock-Ms`.

**Test.** `failover.test.ts` is expected to fail.
