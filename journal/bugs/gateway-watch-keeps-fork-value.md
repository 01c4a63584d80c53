# A watch through the gateway kept a fork's value

**Found by** a review of [the same fix for Java watches](watch-keeps-fork-snapshot.md), from the code. Reproduced with a real node and gateway.

**How it showed.** Two copies of one store had each committed version 2 of a record. A stream had sent the [fork's](fork-deletes-commits.md) value, and sent nothing in the
2 minutes after the chosen chain had replaced the fork.

**Cause.** The gateway and the TypeScript client each dropped a snapshot whose versions equalled those of the previous one.

**Fix.** Both compare the values too. The gateway keeps a 128-bit hash for each key, so that an idle stream holds no value.

**Cost.** One hash of each value for each event in the gateway. Not measured.

**Lower versions.** The TypeScript client first yielded none, and so kept a fork's value until the network's version was as high. It now confirms a lower
version with a new read and then yields it, as the Java client does.

**Tests.** `ForkedWatchTest`, and `forked-watch.test.ts`.
