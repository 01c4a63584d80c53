# Locking a directory inside someone else's process

An application that embeds a node and reads its own files for a backup closes a descriptor of
`lock`, and POSIX then drops the lock. A second process could open the store. We had assumed that it
was enough never to open the file twice ourselves.

| Option | Verdict (all but the last on paper) |
|---|---|
| `flock` or open file description locks | Right, but Java 17 has neither without native code |
| A Unix socket in the directory | Not in Android API 26, and a backup that reads every file fails on it |
| A bound loopback port, named in the file | Another process may reuse the port, and containers do not share it |
| A child process that holds the lock | Android kills such processes |
| A heartbeat in the file | A disk write every second on a phone |
| **The holder's process ID in the file, and renewal of the lock** | Chosen |

A contender that gets the lock checks in `/proc` whether the named process has this very file open,
so a reused ID and a copied directory need no further rule. If it cannot check, as from another
container, it releases the lock for 2 s, in which a running holder takes it again. The holder
alternates between two bytes, because Java must release a range before it locks it again.

One case remains: a holder that cannot be inspected, and is paused within a second of its backup's
read. An Android process that `/proc` hides is likewise unprotected for that second. A node on Linux therefore
[adds `flock`](bugs/directory-lock-across-containers.md).
