# The status page makes false statements

**Found by** an independent, model-run test of the status page in a browser, on 9 nodes.

**How it showed.** "Records" counted deleted records. A lookup showed `ab\rcd` as `abcd`, and `0001` after
U+202E as `1000`. The rates of busy keys were about half of the true ones. With an invite node dead, the page
said "Healthy" 3 s into an outage, and "does not answer" for 15 s after the gateway had returned. It kept a
lookup's old owners under a fresh time, and the old charts after the gateway had moved to another network.

**Cause.** For the lookup, `INVISIBLE_PATTERN` in `lookup.js` passes carriage returns and format characters.
The others were not traced.

**Not fixed.** No fix was attempted.

**Test.** "a lookup escapes characters that hide or reorder text" in `operations.test.ts` is marked `todo`,
and fails. The other statements have no test. One for the record total passed, probably because the total is
sampled later than the test read it, and was dropped.
