# watch-below-own-commit

**Found by** two independent, model-run tests of the clients.

**How it showed.** A watch delivered a rival's version 2 after its own client's commit of version 3 had returned.

**Cause.** In Java, the version was checked when the snapshot was read, and the listener's call could then wait in a
queue. In TypeScript, only reads raised a watch's minimum, so events in the stream's buffer passed after a commit.

**Fix.** In Java, a call that returns a later version marks the queued snapshot before its result is visible. The worker
checks that mark just before it calls the listener, and the watch reads again in place of delivering. `CONNECTED` waits
for that snapshot. A commit that returns after the check is concurrent with the delivery.

In TypeScript, a result names no version. After a commit on a watched key, or a resolution as committed, the watch
replaces its next event with a snapshot of its own. A commit waits for such a read in progress, because a series of
commits could otherwise overtake every read.

**Cost.** One more read in each case. A TypeScript commit on a watched key may return up to one read later.

**Tests.** `ConcurrentClientCallsTest.watchSkipsQueuedSnapshotThatOwnCommitHasReplaced`, and "yields no version below the
client's own commit" in `client.test.ts`.
