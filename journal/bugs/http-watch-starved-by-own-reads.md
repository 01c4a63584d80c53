# An HTTP watch starves beside its client's reads

**Narrowed.** Found by an independent, model-run test.

**How it showed.** At 1 Mbit/s, a client watches a busy key with a record of 100 kB, and also polls or watches the busy key alone. The first watch delivers nothing for 45 s, and stays `CONNECTED`. The TypeScript client shows it too.

**Cause.** A watch may not fall below its client's reads, and the small result always overtakes the large one. Only commits wait for a watch that rereads.

**Fix.** In both clients, reads, listings and other watches now wait for a watch that rereads one of their keys. A watch waits only before its own read, so two never wait for each other.
A locked read does not wait, because rivals wait for it.

**Cost.** Such a result is late by up to 5 s, or half of its remaining timeout. A snapshot that takes longer can still be overtaken, as over UDP.

**Why it needs a new feature.** A longer wait only moves the limit, to the timeout of the read. A watch that rereads the busy key alone gets no snapshot, unless it also learns that the large record is unchanged.
The HTTP API has no read of versions without values. That read is the fix to try; it was not built.

**Tests.** `HttpProgressTest#watchDeliversBesideReadsOfItsBusyKey` and `progress.test.ts`. `#slowWatchDeliversBesideReadsOfItsBusyKey`, whose snapshots take over 5 s, is expected to fail.
