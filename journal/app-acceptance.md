# The lending app, built from the docs alone

A model-run tester that knew only the docs and the public signatures used 604dcfdf on node processes, through Java, the command, HTTP, Node.js and Chromium.
It upgraded a network of a37714e0 with its invites and an outbox, and restored it from a chain of exports and from copied stores, with revocations.
It found no lost data, wrong answer or bypassed right.

| Fault | Fix |
|---|---|
| With UDP blocked, a read failed after 8 s, and blamed overloaded owners and a timeout of 20 s | The error says that no node was reached |
| A read during a restore named only overload and quorums | The error also names the restore. A route does not show that its shard is closed. |
| An import with a node's invite advised running it again | The advice is gone |
| A hashed key over HTTP gave a JSON error, and a null prefix an internal one | Both errors name the cause |
| Every app wrote its own page loop | `listAllRecords` and `list --all` |
| A deleted slot caused no notification | `computeKeyDigest`, and an index in the app. Keeping the text in tombstones would end the erasure of deleted keys. |
| `TestCluster` could neither block UDP nor change its generation | `setUdpBlocked` and `restoreNetwork` |
| The guide's expected version 0 fails for a freed slot. No page said that an earlier invite keeps `write` after a move to `own`. | Docs |

## Times

Milliseconds of one run, with 5 nodes on loopback and 3 shared cores. The command includes the start of its JVM, and lists one page.

| Call | Java, UDP | Java, HTTP | Chromium | Command |
|---|---|---|---|---|
| Hold a slot | 70 | 62 | 148 | 684 |
| List 5 items | 37 | 16 | 27 | 1,802 |
| List 5,000 items of 300 bytes | 226 | 345 | 274 | 1,988 |
| List 20 items of 256 KiB | 494 | 625 | 713 | 1,756 |
| First poll of about 5,100 keys | 211 | 346 | | 3,622 |
| Poll with one change | 10 | 10 | | |
