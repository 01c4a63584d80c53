# A full log pipe blocks every thread that logs

**Fixed.** Found by a model-run reading of the docs and the journal.

**How it showed.** While nobody read standard error, each thread that logged waited, also a node's event loop.

**Cause.** The handler in `Logs` wrote on the caller's thread. A queue was [rejected](blocked-standard-error-ignores-sigterm.md), because a crash would lose its last lines.

**Fix.** One thread writes. A caller still waits for its line, but for at most 1 s, and after such a timeout nobody waits until the queue is empty.
The queue holds 256 records, and a later line says how many were dropped.

**Cost.** A full pipe loses records, and stalls one caller for 1 s. Each record takes a switch of threads; not measured.

**Test.** `LogsTest.threadThatLogsContinuesWhileStandardErrorIsFull`.
