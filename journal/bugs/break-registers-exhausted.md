# A node with 16,384 break registers breaks no lock

Open. A [break](../lock-breaks.md) leaves one register for each attempt and key, in memory and on disk, until the second watermark passes its ID.
A node that has 16,384 starts no further break. It still answers its co-owners' ballots, so a lock stays only if every owner that holds it is at the limit.
The read lock of a vanished client then blocks its record until the decision shard has a quorum again. No data are lost.

Only an outage of a decision shard creates registers, one for each key that a vanished client has read. A live client releases its own locks.
An earlier deletion gives two outcomes (`DeleteAfterAbandon` in `LockBreak.tla`). The fix is to keep chosen registers on disk alone, and to read them for each write.

[Conditional writes](../conditional-writes.md) do not remove the limit. With them, that weakening breaks no invariant of `LockBreak.voted`, but an owner cannot tell such an attempt from a stored proposal of an earlier release, for which it still does.
No attempt has an outcome during the outage either, so that deletion would only help across several outages. Neither it nor the registers on disk were built.

**Test.** `LockBreakScenarioTest.breaksLockAtRegisterLimit`, expected to fail. It passes with one register less.

**Open conditions.** A record's owners have each [broken](../../docs/protocol/attempt-recovery.md#breaking-a-read-lock) 16,384 read locks within the retention period. Until those expire, a vanished client's read lock stays for as long as the shard of its ID has no quorum.
