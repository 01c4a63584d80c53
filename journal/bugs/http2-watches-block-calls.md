# 128 watches over HTTP/2 blocked every other call of a browser

**Fixed.** Found by an independent, model-run test of [the limit on streams](browser-watches-block-calls.md).

**How it showed.** In Chromium behind nginx, every read and commit timed out beside 130 watches. Beside 120 they succeeded.

**Cause.** The client had no limit for a multiplexed connection. nginx allows 128 concurrent streams, and Chromium queues further requests.

**Fix.** At most 80 watches keep a stream there, and further ones poll. RFC 9113 recommends that a server allows at least 100.

**Cost.** A watch beyond the 80th gets a change up to 2 s late.

**Test.** `stream-slots.test.ts`, which simulates the browser's timing entries.
