# A watch of two keys with one position delivered nothing

**Found by** an independent, model-run reading of the code. **Fixed.**

**How it showed.** On a real node, a UDP watch of two keys with the same position, at versions 1 and 0, delivered no snapshot in 30 s. Positions in a partition differ in only 38 bits, so such a pair is cheap to find.

**Cause.** `WatchRegistry` indexed the watched keys by position, so that an exported tombstone finds its key. The version of one key thus became the minimum for the other,
and each snapshot superseded itself.

**Fix.** The index uses the hashed key, which is also the tombstone's name. The owners' `WatchService` already compared the hashes.

**Cost.** While a client has a watch, one SHA-256 for each key that its calls return. Each watched key holds 25 bytes in place of 8. Not measured.

**Test.** `WatchListenerTest#deliversKeysThatSharePositionAndDifferInVersion`.
