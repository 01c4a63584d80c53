# A revived shard settles before it opens

**Problem.** A revived shard opened at once, and judged the lost chain's writes by their timestamps. It
[refused some committed writes](bugs/revival-refuses-postdated-write.md), and others
[replaced later commits](bugs/late-write-overwrites-revived-shard.md). Its versions also fell, so an old expected version could match a new value.

**Decision.** The shard takes every such write while it is closed, and none afterwards; [protocol.md](../docs/protocol/restart.md#revival) has the steps.
No clock is involved. The price is that a revival needs a quorum of every other shard, or `--open`.

## Options

`model/Revival.tla` holds in 47,619 states. Each row with an invariant is one of its weakenings.

| Option | Result |
|---|---|
| Open at once | Violates `LaterCommitStays` |
| Wait only for accepted proposals, or for one owner of each shard | Violates `CommitIsWhole` |
| Lock a record before the receipt has a quorum | Violates `CommitIsWhole` |
| Keep the versions of records, or of keys without a row | Violates `VersionIsUnused` |
| Keep the versions of write locks | Violates `CommitIsWhole` |
| Wait until the shard holds no lock | Not kept. `--open` needs the locks raised anyway, and then the wait adds nothing |
| Give every record version floor + 1 | Not kept. `import --overwrite-older` of set-aside records needs the distance from the floor |

## Faults of the first implementation

- The owner of a revival could choose its floor, commit and be lost while its sources were cut off. A second revival then chose the same floor, and the version fell.
  Fences now [store the floor](bugs/restore-lowers-versions.md#a-lost-owner-of-a-revival). The model has one revival and does not cover this.
- The list of transactions in doubt grouped commits by timestamp, which several can share. It now uses the attempt ID too. A record does not name its last guarded update.
- A full list kept its 200,000 earliest commits. It starts 5 minutes before the loss, so above about 670 commits a second it would have omitted all that mattered.

A tester then found [repeated floors](bugs/restore-lowers-versions.md).

## Two leads

- A second revival, an adoption or a fast clock might have raised the time up to which a shard took the lost chain's writes. That time is gone.
  A second revival refuses the first lost chain's writes by their versions: `secondRevivalRefusesWriteOfFirstLostChain`.
- `SnapshotRead` applied a committed lock whose timestamp preceded the record's, which the owner drops. It now compares them as the owner does.
  `snapshotIgnoresLockThatItsOwnerWillDrop` writes that state into the stores; no run has reached it through faults alone.

## Duration

Simulated seconds for the whole command with `--wait 0s`, one seed. Each shard waits out two loss checks of 4 s if its lost owners are silent.

| Fault | Nodes | Shards | One shard at a time | 64 at a time |
|---|---:|---:|---:|---:|
| Half of the nodes are lost | 3 | 1 | 19.7 | 19.7 |
| | 24 | 5 | 50.2 | 16.2 |
| | 100 | 24 | 211.1 | 16.2 |
| All stores are moved | 3 | 1 | 1.6 | 1.6 |
| | 24 | 10 | 8.2 | 2.3 |
| | 100 | 42 | 28.1 | 2.8 |

On real processes under transfer load, one run each on 4 shared cores: 19.4 s for 30 records on 3 nodes, 26.7 s for 300,000, and 19.6 s for one of two shards on 12 nodes.
Raising 300,000 versions and opening took 6.6 s of that. Most of the rest is timeouts: 3 s for each of three status collections, and the loss checks.

## Random runs

`RandomRevivalTest` loses a majority once or twice under appends, functions and version-checked writes. Survivors lag, clients vanish or pause, and the command
or the new owner is killed. It excuses only a write or an accepted `COMMIT` that, at the loss, was in the lost owners' stores alone.
Its first version overlooked accepted proposals, and so reported a lost outcome that no revival can keep.
A survivor's chosen `COMMIT` was also thought unable to restore a receipt; [it now does](bugs/revival-aborts-chosen-commit.md).
The test also passed with a closed shard that refused every write, until it kept writes in flight across the loss.

The floor hid several faults from older scenarios: a raised record replaces whatever a fenced or returning owner has wrongly stored.
Their mutations survived until the scenarios used keys without a row, or versions above the floor.
