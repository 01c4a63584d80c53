# `--nodes 16` with `-Xmx512m` exits with `OutOfMemoryError`

Fixed. Found by an independent, model-run test on real nodes.

**Symptom.** The process exited after 226 to 793 puts of 200,000 bytes.

**Cause.** The launcher set `-XX:MaxNewSize=512m`, which left an old generation of 512 KiB. Each node also sized its buffers and its overlay for the
whole heap.

**Fix.** The young generation is a quarter of the heap, and each node sizes its buffers for 1/N of the heap.

**Cost.** With a heap above 2 GiB, the young generation can grow beyond 512 MiB; not measured. Below 256 MiB for each node, the limits on large locks
shrink, as they do for one node in such a heap.

**Tests.** `LauncherHeapTest`.
