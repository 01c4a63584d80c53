# The size of the core

The core is the main Java code of the protocol, transport, client and node modules. It grew by 31%, from 59,706 lines in 448 files at
a37714e0 (0.2.0) to 78,177 lines in 581 files at e081b48a. The count includes comments and blank lines:

```sh
git grep -c '' COMMIT -- 'quorate-'{protocol,transport,client,node}'/src/main/*.java' | awk -F: '{s += $3} END {print s}'
```

## What each mechanism added and deleted

The figures are from `git log --numstat` on those paths. Commits of 130 or more changed lines are grouped by their subject, so a
mechanism's smaller fixes are in the last row. No mechanism deleted more than it added.

| Mechanism | Added | Deleted | Net | Commits |
|---|--:|--:|--:|---|
| Java client of gateways, fallback and NAT64 | 3,107 | 895 | 2,212 | 72cc3eaa, 947d1a5c, b1062ccd |
| Listing | 1,677 | 168 | 1,509 | 0e4c2f6b, 8154fbbc |
| ID generations, and restore from an export | 2,094 | 585 | 1,509 | 1dbb5537, 892a64e2, 24b44220, 8fe32331 |
| Settlement and version floors in a revival | 1,787 | 341 | 1,446 | 39813f93, 32c6e878, 6a31b111, c3616119, 47b5aa1b, 37415391 |
| Explicit states, `LockTable` and `ConfigurationId` | 3,738 | 2,310 | 1,428 | 745fbae9, 3c5d9fde, 8cc5de71, 18fcbc29, 6dbfb102, ce008c92 |
| Lock breaks | 1,574 | 330 | 1,244 | f6f8e104, 02acb592, 3f58b551, a138e737 |
| Early delegation | 1,982 | 787 | 1,195 | 18092ad8, 701957c4, cdafb53f |
| Conflicts, resumption and restored stores | 1,530 | 443 | 1,087 | ff94cdc6, 9300793a, f6d7e4ec, 91eff59e |
| Change feed | 1,076 | 21 | 1,055 | b6ea5c2c, 019af545 |
| Store and CPU cost | 1,307 | 523 | 784 | a82a8485, 86bee57b, 3448f602, b2f70876, d19ee3b9, cdd43e8b |
| Busy keys | 642 | 40 | 602 | b9997080, 1a62e74b |
| Timings | 454 | 46 | 408 | b1e7dcb6 |
| Validation, in place of the lock check | 620 | 266 | 354 | a52f6ee5 |
| Renunciation | 444 | 189 | 255 | ae3c808f |
| The right `own` | 251 | 5 | 246 | cba4e6ab |
| Large shard maps | 299 | 79 | 220 | 389ce098 |
| Names and packages | 2,687 | 2,469 | 218 | 7ea38531, 6a692276 |
| Several nodes on one machine | 243 | 33 | 210 | e6b8e6bc |
| Floor register, in place of floor rounds | 365 | 220 | 145 | 884a1f4f |
| Other fixes, tuning and removed experiments | 5,157 | 2,813 | 2,344 | 119 commits |

## What remains of the restructuring

| Goal | Not done |
|---|---|
| A [quick loop](quick-build.md) | `.ci/run` takes about 18 minutes, not 10. An edit to a `.proto` file and one scenario class took 32 s, not 15. |
| [Explicit states](explicit-states.md) | `Attempt` still has 744 lines, and `TransactionCall` 647. Besides `RecordLock`, `ReadService` and `AttemptRange` import the `Lock` message. |
| Lock, read, watch and export code know nothing of forks | `LockVoter` compares branches and tests for a pending revival. Watches and exports still track their origins. |
| Packages and names | `set-aside/`, the labels R1 to R11, and *role* in the status keep their names. The docs also keep *role*, *doubted*, *household* and *newcomer*. One `RangeSync` and one `Timeouts` were left for a later release. |
| [Libraries](library-assumptions.md) | Nothing is known to remain. |
| A [newcomer's change](reader-check.md) in 20 minutes | It was not shown. |
