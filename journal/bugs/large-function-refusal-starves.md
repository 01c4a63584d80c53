# A member's function with large reads gets `conflict` in place of `forbidden`

**Open.** Found by `BusyKeyScenarioTest`, after [a snapshot began to wait](revival-lowers-version-in-healthy-shard.md) until an owner of the key knows a commit.

**How it shows.** A member's function reads five values of 256 KiB and a key that changes five times a second, and then breaks a right. Within the default 20 s it is refused as a retryable `conflict`,
with each of seven seeds. With a timeout of 60 s it gets `forbidden`, with each of four. Nothing is written.

**Cause.** Not traced to its end. Such a function reads by snapshots, and its refusal needs a validation of those reads. Without that wait the test passes.

**Why the wait stays.** Without it, a revival can lower a version that a snapshot has shown in a healthy shard.

**Fix to try.** Complete a held reply without an owner's evidence where only a validation uses it, and no caller sees the version.

**Tests.** `overdraftWithLargeReadsIsReportedAfterReadOfBusyKey` is expected to fail. `overdraftWithLargeReadsIsReportedWithLongTimeout` keeps its assertions.
