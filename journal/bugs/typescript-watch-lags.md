# typescript-watch-lags

**Found by** an independent, model-run test of the clients.

**How it showed.** A `for await` loop that was slower than the commits skipped no version. After 45 s it was up to 30 s
behind, in the state `connected`.

**Cause.** The client read the stream only when the loop asked, and yielded every event. The gateway skips versions
only once the TCP buffers are full.

**Fix.** The client reads the stream at its own pace, and keeps the latest snapshot.

**Cost.** A slow loop now downloads every event. A watch that is neither read nor ended keeps its connection.

**Test.** In `client.test.ts`, "skips the versions that arrive while a watch's reader is busy".
