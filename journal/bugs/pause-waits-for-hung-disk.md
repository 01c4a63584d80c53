# `pause` did not return while the disk hung

**Found by** a model-run check of a promise of release 0.2.0, that `pause` ends within 5 s of its timeout whatever the disk does. **Fixed.**

**How it showed.** With a checkpoint or the event loop blocked, `pause(1 s)` of an embedded node had not returned after 30 s.

**Cause.** It read the node's status on the event loop, and then waited for the store to close, both without a timeout.

**Fix.** The first wait ends with the timeout, and the second 4.5 s later. The node finishes its stop in the background, and `resume` starts it after that.

**Cost.** A disk operation that takes longer continues after `pause` has returned, and the port stays bound until it ends.
A node's `close` and `shutDown` still wait for it, because they release the directory's lock.

**Test.** `QuorateNodeTest#pauseReturnsWhileDiskHangsAndKeepsDirectoryLocked`.
