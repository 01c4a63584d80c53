# Six watches in a browser block every other call

**Open.** Found by a model-run review of the libraries' behavior, and shown on a real node and gateway.

**How it showed.** In Chromium, with 6 open watches, `getSnapshot` times out. With 5 it succeeds.

**Cause.** Each watch keeps a request open, and Chromium allows 6 HTTP/1.1 connections to one host and port. The gateway speaks only HTTP/1.1.

**Fix to try.** Merge a client's watches into one stream. A proxy with HTTP/2 avoids the limit.

**Test.** `cross-origin.test.ts` is expected to fail.
