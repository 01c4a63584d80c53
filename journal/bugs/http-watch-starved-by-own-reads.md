# An HTTP watch starves beside its client's reads

**Open.** Found by an independent, model-run test.

**How it showed.** At 1 Mbit/s, a client watches a busy key with a record of 100 kB, and also polls or watches the busy key alone. The first watch delivers nothing for 45 s, and stays `CONNECTED`. The TypeScript client shows it too.

**Cause.** A watch may not fall below its client's reads, and the small result always overtakes the large one. Only commits wait for a watch that rereads.

**Fix to try.** Defer reads and other watches too, as the UDP client does.

**Test.** `HttpProgressTest#watchDeliversBesideReadsOfItsBusyKey` is expected to fail. It covers the Java client.
