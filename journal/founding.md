# A network is founded once

## The problem

`init` stores epoch 1, and the first start resumed it like any restart. A founder that returned from an early volume snapshot did the same, and with two
nodes that knew no later route it founded a second network. Both chains had resumed epoch 1, so they [conflicted](bugs/independent-fork-stops-shard.md), and the second one's commits were lost.
At fff348e9, 14 of 1,500 random seeds stopped the network and one lost a commit, and `RandomRunTest` exempted three seeds. An independent, model-run review found the common cause.

After `init`, the volume is the same before the first start and after a rollback to that moment. No rule that reads only the volume can tell the two apart.

## The options

| Evidence | `init`, then `node` | Restart before three owners | Snapshots that found again |
|---|---|---|---|
| A request to the running node, as the review proposed | A third step | A command | None |
| A flag of `node` | Works | Works | All, once the flag is in a unit file |
| An adoption, which exists | A third step | A command | None, but a mistaken one replaces the real network |
| A stored permit that the first start deletes | Works | A command | Those from before the first start, which the random runs take |
| The same with an expiry | Fails for a slow operator | A command | Those, until the expiry, which no random run reaches |
| A permit in `/dev/shm` alone | Fails across containers, and after a logout with `RemoveIPC` | Works until a reboot | None |
| A stored permit, kept until the founding, whose use is recorded in `/dev/shm` | Works until a reboot | Works until a reboot | In a new container or without Linux: all |
| **The same, deleted at the start and written anew at an orderly stop** | Works until a reboot | Works, unless it crashed or rebooted | In a new container or without Linux: those of the stopped node |

Only the last one was built. The others fail by the arguments in the table. A lost record in `/dev/shm` costs safety and never the first start, which is why the record is of the use and not of the permit.

A reboot between `init` and `node` needs `quorate found`. To the node it is the same event as the restore of a machine's snapshot from that moment, so one of the two had to give way.

`Founding.tla` checks that each command of an operator permits at most one founding, and that each of four weakenings breaks that. A single-node network serves at once and must restart unattended, so it gains nothing.

## Results

| Commit | Seeds | Stopped the network | Lost a commit | Other failures |
|---|---|---|---|---|
| fff348e9 | 1,500, among them 930647 | 14 | 1 | Not counted |
| 15bb7d9e | 970001 to 971500 | 0 | 0 | 0 |

No run of the second batch was inconclusive, and 123 had a rollback in a partition. That commit also has the staged commit, zones and a random stream for each link, so the batches share no run.
With the permit and the earlier streams, seeds 43, 91, 99, 930647, 960116, 963122 and 963893 pass. Seed 960587 still [loses a commit](bugs/fork-deletes-commits.md); the review had found that it forks three owners.

`RandomRunTest` now exempts no seed, and permits 1 known issue in its 200 seeds in place of 2. It does not permit 0, because such a fork remains possible: it was 1 of about 4,400 seeds at 0a52c831.

## Wrong guesses

- The first version wrote the next permit while the event loop still ran, so a founding could follow it. The permit is now written after the loop has ended.
- It also overwrote an unused permit, and left a surplus one beside a running founder. Either stayed valid in a snapshot. An independent, model-run test found both by reading.
- A SIGTERM was not always an orderly stop: `node` installed its handler only after the siblings had started. SIGHUP counted as a crash until `StopSignal` handled it too.
- `RandomConflictRecoveryTest` needs four conflicts, and one of five runs had one. With the permit, none of its seeds up to 400 had: all its conflicts had come from this cause. It now starts single-node networks.
