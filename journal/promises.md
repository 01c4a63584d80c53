# Promises

This is a model-compiled list of what the requirements and the documents promise. The [known issues](../docs/known-issues.md) are the open bugs that break them.
README and CHANGELOG are at the root, other `.md` files are under `docs/`, and a `.java` source is Javadoc. The labels' numbers have gaps.

## The requirements

- B1 "Saved means acknowledged. A commit is reported only after the decision record and every touched record reach a write quorum of their current owners. It survives losing any minority of each record's owners."
- B2 "All or nothing. No read, now or later, shows some records of a transaction updated and others not."
- B3 "No lost updates. Two transactions that read the same version of a record never both commit. One is refused and may retry."
- B4 "Bounded uncertainty. An "unknown" result settles to exactly one outcome, committed or aborted, within 30 seconds. Retrying with the same transaction ID never applies it twice."
- B5 "Forward only. Each record's version only increases as any client observes it. If quorum is unreachable, the store refuses the transaction rather than partly applying it."
- B6 "Orphaned locks. About 1 in 3 phones drops mid-transaction. If locks wait for a generous timeout, 5% hot records freeze and throughput collapses."
- B7 "Owner drift. With 10% of peers leaving each hour, a record's closest group changes every few minutes. Commit can reach peers that never saw the pending step."
- B8 "Ambiguous timeouts. At 300 ms tail delay, 1 to 2% of commit messages time out. Blind retries then double-apply, or replicas split their votes."
- B9 "200,000 phones and laptops, about 40,000 online at once. It holds 5 million records"; "At peak it runs 3,000 transactions per second."
- B10 "up to 1,000 node processes on the test machines, with injected 50 to 300 ms delays, packet loss and steady churn."
- B11 "A durable decision record, also stored in the network, lets any peer settle a transaction whose coordinator vanished."

## Transactions

- T1 Commits are strictly serializable, and raise every version read or written. (guarantees.md)
- T2 A refused ID never commits. (guarantees.md)
- T3 A wrong `expect` gives `version_mismatch` and the key; 0 means never existed. (command-line.md)
- T4 A broken `add` or `append` gives `guard`, its kind and the key. (command-line.md)
- T5 Only `unavailable`, `aborted` and a contended or kindless `conflict` are retryable. (command-line.md)
- T6 Concurrent `add`s within bounds all commit. So do `append`s, in one order. (java-api.md)
- T7 A decline or exception writes nothing. (java-api.md)
- T8 Readers of one record queue oldest first; a late turn gives `conflict`. (java-api.md)
- T9 `guard` is reported only if the guard really breaks. (protocol/transactions.md)
- T10 Overlapping appends commit at any network size, and with a node down. (java-api.md, CHANGELOG)
- T11 A busy key starves neither a gateway's function nor its writer's watch. (http-api.md, java-api.md)
- V1 `declareWrites` changes no result; with one `getAll`, a commit takes two and a half round trips. (java-api.md)
- V2 A Java function's `add`s or `append`s to one key stay one guarded update, with no read. (guarantees.md)
- V3 Overlapping guarded updates usually need no extra round, and commit if their client vanishes after its proposal. Readers write no records. (guarantees.md)
- V13 A contended record commits about once a second at wide-area delays. (java-api.md)

## IDs

- I1 An ID applies once across all clients; a repeat has `by_earlier_call`. Without that flag, the function's last execution is the stored one. (guarantees.md)
- I2 Another request under a committed ID writes nothing and gets `id_reused`. (guarantees.md)
- I3 Resolving is final and aborts an open ID. A peek changes nothing and finds every reported outcome. (guarantees.md)
- I4 A bound ID commits only on its client, a portable one anywhere. (guarantees.md)
- I5 Outcomes last 7 days of elapsed time. The ID then expires and cannot commit. (guarantees.md)
- I6 Wrong clocks expire nothing early. (protocol/retention.md)
- I7 An ID whose receipt a quorum locked settles unprompted in 30 s, and leaves no lock. A running client aborts any other unknown ID after 20 s. (guarantees.md)
- I8 A silent ID is aborted after 15 s. A cut-off minority cannot abort a running call. (protocol/attempt-recovery.md)
- I9 An offline ID that is ahead by over half the timeout is refused; a new ID succeeds. A library's UUID may be 5 s ahead without a wait. (guarantees.md)
- V6 Lock holders report a released, unanswered ID after 7 s. (protocol/attempt-recovery.md)

## Reads and watches

- R1 Snapshots, watches and exports are strictly serializable. (guarantees.md)
- R2 Each execution reads one snapshot, even if discarded, plus its own writes. (Transaction.java)
- R3 A watch gives the current state, then no lower and at least one higher version, except when it returns from a fork. (RecordClient.java)
- R4 A watch never falls below what its client has read or committed. (guarantees.md)
- R5 `DISCONNECTED` comes in about 25 s, or 45 s if an owner answers. Missed changes precede `CONNECTED`. (java-api.md)
- R6 Past 32,768 subscriptions, a watch polls and lags at most 20 s. (java-api.md)
- R7 Listener calls never overlap, and may throw or close the watch. (Watch.java, java-api.md)
- R8 An idle watch of one key over UDP transfers under 2 MB a day. (guarantees.md)
- R9 The reads behind a decline, an exception or a refusal for a guard, version or right are strictly serializable. (guarantees.md)

## Listing

- P1 A page has whole transactions, and every commit acknowledged before the call. (listing.md)
- P2 A key that exists throughout appears exactly once, others at most once, in hash order. (listing.md)
- P3 A page has at most `limit` (1 to 1,000) live records, and ends after 192 KiB. Cursors never expire. (listing.md)
- P4 Bad arguments give exit 2 or 400. Without `read` on the whole partition, it is exit 3 or 403. (listing.md)

## Change feed

- E1 Each commit's keys are reported at least once, and a later snapshot has the commit. (changes.md)
- E2 No cursor gives every key. A cursor never expires, survives restarts, handoffs and splits, and works on every client. (changes.md)
- E3 A lost shard keeps its place and delays its page at most 8 s (13 s with no route); others advance. (changes.md)
- E4 A poll takes no lock and pauses no commit. (changes.md)
- E5 A deletion is a `key_hash` with the digest of the key's writes. A revival or fork gives `reset`, then all keys that the shard still has. (changes.md)
- E6 The cursor file is replaced atomically after each flushed page. (changes.md)
- E7 A damaged or foreign cursor, or a wider prefix, gives exit 2 or 400. A lesser invite gives exit 3 or 403. (changes.md)

## Faults

- F1 With 3, 5 or 7 machines, 1, 2 or 3 may be lost at once. (operations.md)
- F2 Commits continue with a minority killed, paused, cut off, full, wiped, old, corrupt or duplicated, and with bad datagrams. (guarantees.md)
- F3 Without a majority, new transactions are `unavailable` and reads fail; other shards serve. (recovery.md, guarantees.md)
- F4 Commits resume within 30 s of any fault's end, with no operator, in a 256 MiB heap. (guarantees.md)
- F5 Owners settle a killed or frozen client's attempt. (guarantees.md)
- F6 Under overload, a wait over 5 s or a quarter of the timeout is `unavailable`. One flooder stops nobody. (guarantees.md)
- F7 A failed owner of 7 is replaced in about 11 s. One cut link replaces nobody. (protocol/ownership.md)
- F8 A restarted majority resumes after 3.5 s, or 10.5 s if small with a silent owner. One owner of seven that is back within 9 s causes no copy. (protocol/timeouts.md, guarantees.md)
- F9 A new network needs 3 nodes, unless `--single-node`. Nodes may own shards after 30 s. (operations.md)
- F10 A node keeps its identity at a new address. IPv4, IPv6 and NAT64 clients work. (operations.md)
- F11 In a partition, a shard serves only clients that reach its majority. (guarantees.md)
- F12 Newcomers or one household get no majority if other peers exist. (protocol/ownership.md)
- F13 Wrong clocks affect progress only. (guarantees.md)
- F14 `--nodes N` runs up to 16 siblings. No two own one shard, and they count once for clocks and revocations. (operations.md, guarantees.md)
- F15 Rolling back a minority gives no wrong answer while the rest is reachable. (guarantees.md)
- V7 A short outage moves no old outcome. (protocol/ownership.md)
- V5 If a client vanishes while its ID's shard has no quorum, its reads block at most 10 s. (guarantees.md)

## Storage

- S1 A kill or power loss keeps all acknowledged writes. A full disk acknowledges nothing, needs no restart, and permits two starts. (storage.md)
- S2 Damaged or deleted store files cause no wrong answer, also while the node runs, and co-owners repair them. (guarantees.md, storage.md)
- S3 A deleted value leaves an owner's files about 10 s after it applies the commit, and those of every reachable owner within a minute. (storage.md)
- S4 Over `--disk-limit`, a node refuses new data, accepts deletions and hands off. (storage.md)
- S5 A node refuses a locked or retired directory, and another network's invite. (storage.md)
- S6 A copied, restored or suspect store rejoins or waits; at a new address, a copy waits for `recover`. `mv` is no copy. (storage.md)
- S7 Every start verifies all pages. An internal error restarts the node in 0.1 to 10 s. (storage.md)
- S8 Records that the owners may lack go to `set-aside/`, in import format. (storage.md)

## Members and security

- A1 Outsiders can neither read nor forge traffic. (README)
- A2 Datagrams have at most 1,200 bytes. An unvalidated address gets at most 3 times its bytes. (transport.md)
- A3 Off loopback, a gateway needs a token of 16 to 1,024 characters. (http-api.md)
- A4 Unlisted origins get 403. Unlisted hosts and non-JSON transactions are refused. (http-api.md)
- A5 Secrets are never logged, their files are owner-only, and no input forges a log record. (monitoring.md)
- A6 Only the `control` secret retires a running node. (recovery.md)
- D2 Issuing contacts no node. A subject has up to 256 bytes, or 1,024 with permissions. (credentials.md)
- D3 `revoke` ends a subject's earlier credentials on every reachable node in 60 s. A node that was offline first catches up. (credentials.md)
- D4 One full invite can revoke 250,000 subjects. (credentials.md)
- D5 An ended credential gives `CredentialException`, exit 1 or 401, and stops a node. (credentials.md)
- D6 That error names a started ID, which a new credential of the subject resolves. (credentials.md)
- D7 Expiry follows network time. A member's credential over a minute ahead is refused. (credentials.md)
- D8 The network keeps serving while its full invite is replaced. (credentials.md)
- D9 `finish-replacement` ends the old invite and its credentials for good. (credentials.md)
- D10 The new secret never crosses the network. (credentials.md)
- D11 A node's invite cannot issue, revoke or pass as a member. Record calls get exit 3 or 403. (limits-and-trust.md, credentials.md)
- D12 A gateway serves a bearer invite with its rights; a forged one gets 401. (http-api.md)
- D13 A gateway keeps 256 idle callers' clients, and still aborts the unknown IDs of those that it closes. (http-api.md)
- D14 An export has all revocations older than 60 s. Converted credentials survive a restore. (import-export.md, recovery.md)
- G1 Reads need `read`, puts and deletes `write`, and appends `append`. (guarantees.md)
- G2 A `debit` stays at 0 or above. A `credit` needs debits of at least its sum. (guarantees.md)
- G3 Anything more is `forbidden`, names the key and right, and changes nothing. (guarantees.md)
- G4 A read-only key keeps its value, and is locked at most 12 s. (guarantees.md)
- G5 A member commits and resolves only its subject's IDs. (guarantees.md)
- G6 Whatever a member sends, B1 to B5 hold on keys where it lacks `read` or `write`. (guarantees.md)
- G7 A delegated transaction commits once, even if the delegate fails. (protocol/members.md)
- G8 Per subject and node: 3 MiB of locks, 1,024 attempts, 20 s per lock, 2,048 watched keys. (protocol/members.md)
- G9 `own` never changes another's unexpired value, and new values must name the member. Holds expire in network time. (credentials.md, guarantees.md)
- V12 Owners ignore a member's timestamp beyond their bound and 30 s ahead. (protocol/retention.md)

## Java client

- J1 The client is thread-safe. Calls return within the timeout, 20 s by default. (RecordClient.java)
- J2 `close` is idempotent; calls in flight end `Unknown`, and later ones throw. (RecordClient.java)
- J3 Past 256 async calls, futures fail, having sent nothing. (RecordClient.java)
- J4 Conflicts rerun the function. A nested transaction on a read key throws; one on another thread gets the function refused. (java-api.md)
- J5 The outbox stores each ID before use, and reports it after a restart. (RecordClient.java)
- J6 With 4,096 stored IDs or a hung disk, a transaction throws and sends nothing. (RecordClient.java)
- J7 Network time ignores the device's clock. (Transaction.java)
- J8 An ID created with keys needs only their shards. (RecordClient.java)
- J9 `pause` stops all traffic and disk access; `close` frees port and directory. (QuorateNode.java)
- J10 The jars survive R8 and clash with no Protobuf, Guava or Bouncy Castle. (java-api.md)
- J11 In the demo, one rival wins and a killed phone learns each outcome. (examples/lisbet-commons/README.md)
- J12 `connect` waits for no node, and `createTransactionId` at most 3 s. (QuorateClient.java, RecordClient.java)
- J13 A client with a state directory remembers other peers. (operations.md)
- J14 Calls, a client's `close` and a node's `pause` end within 5 s of their timeout, whatever the disk does. Text with an unpaired surrogate throws. (guarantees.md, CHANGELOG)
- V11 `connect` learns the time and a small shard map in the background. (QuorateClient.java)
- H12 `FallbackClient` moves to HTTP after 3 s (8 s if large datagrams drop), and never applies an ID twice. (java-api.md)
- J15 `QuorateHttpClient` tries the next gateway after 5 s. All three clients share outboxes. (java-api.md)

## HTTP

- H1 A retry may go to any gateway. Answers match openapi.json. (http-api.md)
- H2 Results are 200, 409, 403, 422 guard, 503, 504 unknown and 410 expired. (http-api.md)
- H3 A watch stays open in outages, has a comment every 2 s, and frees its slot in 4 s. (http-api.md)
- H4 Limits are 256 requests, 10,000 watches in half the heap (429), 8 MiB (413) and 30 s (408). (http-api.md)
- H5 On SIGTERM, new requests get 503 and those in flight are answered. (http-api.md)
- H8 The status page works offline, dims after 2 s, and never aborts an ID. (monitoring.md)
- H10 The gateway works behind nginx, and exits if its heap is exhausted. (http-api.md)
- H11 A `/v1` client works with every later release, except for a browser's `POST /v1/transactions` and an old ID without a deadline. A listed origin needs an invite. (http-api.md)
- H13 After `deadline_ms`, the answer is 408 and no commit starts. Without it, an ID that is over 25 s old is only resolved. (http-api.md)
- H14 With `function=true`, a stale `expect` gets 412 and the ID stays open. A repeat with one `call_tag` has `by_earlier_call` false. (http-api.md)
- M3 `/health/ready` needs a node's answer within 3 s, or an eligible node that is not joining. (monitoring.md)
- M4 `/metrics` has the listed metrics, and a node's shows no key or value. (monitoring.md)
- M5 `--log-format json` writes one object a line. (monitoring.md)
- M6 `/v1/status` is cached for 1 s. (http-api.md)
- M7 A call's five timing phases add up to the total within 5 ms. (monitoring.md)

## TypeScript

- H6 It retries and reruns safely. An unawaited read or nested transaction commits nothing. (http-api.md)
- H7 `value` throws on non-UTF-8, and versions from 2^53 are bigints. (http-api.md)
- H9 It copies its arguments, sends long key lists by `POST`, and moves to the next gateway after a failure. (guarantees.md, http-api.md)

## Command line

- C1 Exit codes are 0, 1 error, 2 bad input, 3 refused, 4 unknown or expired, and 5 wire version. (command-line.md)
- C2 Results go to stdout and logs to stderr. `--json` is one line. (command-line.md)
- C3 `txn` rejects unknown fields, duplicates and fractions, naming line and field. (command-line.md)
- C4 On a signal, `node` hands off for up to 5 s and exits 0. `init` can be rerun. (command-line.md)
- C5 `cluster` prints `ready` at target, reopens and resizes, and its nodes die with it. (command-line.md)
- C6 `--bandwidth-limit` caps shard copies and large values. (command-line.md)
- C7 The tutorial works as printed, and a release needs only Java 17. (getting-started.md)
- C8 `check` exits 1 on a violation and 2 on a bad file. (history-format.md)
- C9 `time` is the median of the nodes' clocks. (command-line.md)
- C10 `--map-port` finds the router in 10 to 60 s. (operations.md)
- C11 `--gateway` needs HTTPS off loopback. (command-line.md)
- M1 `status` names each shard without a quorum and exits 1. It lists waits and conflicts. (command-line.md)
- M2 `available` is false if a majority's disks are full or stalled. (command-line.md)

## Import and export

- X1 An export is one snapshot. Import reproduces keys, values, versions and deletions. (import-export.md)
- X2 FILE is owner-only, and only a complete export replaces an earlier export. (import-export.md)
- X3 Export restarts up to 4 times, and exits 1 without a quorum unless `--allow-partial`. (import-export.md)
- X4 `--since` gives all changes, and refuses a base from a fork or before a recovery. (import-export.md)
- X5 An export's disk space is freed 90 s after its client vanishes. (import-export.md)
- X6 An invalid line, a lone header or a wrong count writes nothing. (import-export.md)
- X7 Import writes only new keys unless told to overwrite. Versions never fall. (import-export.md)
- X8 An interrupted import finishes on a rerun. (import-export.md)
- X9 An import of versions expires older and foreign IDs. One from elsewhere is refused if a foreign ID has an outcome. (guarantees.md)
- X10 Of lines with one key the last applies, unless its version is lower. (import-export.md)
- V8 Java gets an export at its end, or streamed with `onRestart`. (import-export.md)

## Recovery

- L1 `leave` loses nothing, keeps `set-aside/`, and refuses the last node. (recovery.md)
- L2 Copied stores do not serve until adopted. Copies of stopped nodes lose nothing. If an adoption finds a half-applied commit, its shards stay closed. (recovery.md)
- L3 An adopted network cannot reach the original. An earlier ID keeps its outcome or expires. (recovery.md)
- L4 A revival refuses a shard with a quorum, raises all versions, lists up to 200,000 doubtful transactions, and leaves no ID committed without a write. (recovery.md)
- L5 A `--create-empty` shard stays closed until a full import or `--open`. (recovery.md)
- L6 Without a terminal or `--yes`, `recover` changes nothing and exits 1. (recovery.md)
- L7 One lost or restored directory loses no data. (recovery.md)
- L8 `init --restore` refuses a foreign or partial export, stays closed until the import, and expires all earlier IDs. (recovery.md)
- L9 After a restore, gateways answer `generation_changed` and convert the invite. (recovery.md)
- L10 Conflicting histories both stop until `--keep`, whatever their owners or clocks; the other is set aside. (recovery.md, protocol/restart.md)
- L11 With `--keep-invites` and a revival, clients keep running. (recovery.md)

## Upgrades

- U1 Stores, invites, outcomes, exports and outboxes of every earlier release stay valid. (operations.md, CHANGELOG)
- U2 An unknown store, invite or export version is refused, naming both versions. (storage.md)
- U3 Differing wire versions are named in both logs and in `status`. (operations.md)
- U4 Rolling restarts work if each waits for `at_target`. (operations.md)
- U5 An upgraded network gains listing by a restore, and no version falls. (listing.md)

## Limits

- Z1 Keys have 1 to 512 bytes, values 256 KiB, and transactions 64 records and 1 MiB. More is refused before its lock. Checked appends rewrite up to 12 MiB. (limits-and-trust.md)
- Z2 A client has at most 20,000 watches. (limits-and-trust.md)
- Z3 JSON input is at most 8 MiB, and durations `36500d`. (command-line.md)
- Z4 No piece of a large value depends on a minority. (protocol/transactions.md)
- Z5 An invite has a checksum and up to 64 addresses. (transport.md)

## Where the documents promise less than the requirements

- N1 (all) One dishonest node breaks every promise. (limits-and-trust.md)
- N28 (all) A member can break them on keys where it has `read` and `write`. (guarantees.md)
- N7 (all) None holds across `recover`. (guarantees.md)
- N6 (all) Volume rollbacks, forks and clones can lose commits, apply part of one, commit two rivals or lower versions. (guarantees.md)
- N4 (B1) Owners are the epoch's, not the closest now. Losses count until repair ends, and newcomers count. (guarantees.md)
- N5 (B1) Shards may have 5, 3 or 1 owners. Syncs are trusted, and a value may still be in its lock. (guarantees.md)
- N31 (B1) Another function under a function's committed ID is reported as committed and writes nothing. (README)
- N8 (B2) Imports and partial exports can show part of a transaction. Pages are separate reads. (import-export.md, listing.md)
- N32 (B2) An unawaited TypeScript callback can be left out of a commit. (README)
- N9 (B3) Blind writes, guarded updates and reads outside a transaction are not version-checked. (java-api.md)
- N10 (B4) The 30 s run from the last message, while quorums are reachable. If its client exits, or the only owner that has seen it is replaced, an ID may stay open until resolved. (guarantees.md, README)
- N11 (B4) Slow quorums, regional faults and a slow owner after a full restart exceed 30 s. (README)
- N13 (B4) Expired is a third outcome. A postdated ID can apply again after a revival. (README, guarantees.md)
- N14 (B5) Without a quorum, a portable ID, a retry or a call in flight is unknown, not refused. (guarantees.md)
- N33 (B5) Versions may fall after a restore, or a revival with wrong clocks. (recovery.md, README)
- N3 (B9, B10) Phones are only clients. This version has not run on 400 nodes, a phone or the Internet. (limits-and-trust.md)
- N16 (B6) Snapshots of busy keys can time out, and slow functions starve. (java-api.md, README)
- N17 (B9) After a step to 5 times the capacity, little commits for a time. (README)

## Promises that were weakened after release 0.2.0

"Run" says whether a failing run preceded the change. A name in the last column is a known issue.

| | Label | The earlier promise | Run | Today |
|---|---|---|---|---|
| W1 | V5 | Beside a lost shard, a transaction locks no record of another | In part | Blocked for up to 10 s, the price of one round. The later 11 s is fixed (`LostShardScenarioTest`, `QueuedOrphanScenarioTest`). `break-registers-exhausted` |
| W2 | | A member delays the writers of a readable key by up to 4 s | No | About 5 s, with any right: the price of early delegation |
| W3 | F6 | The collapse starts at 20 times the capacity | Yes | `overload-collapse` |
| W4 | T8 | A member's function may take 3 s on a busy key | Yes | 1 s if it has only `read`: `slow-function-starves` |
| W5 | F4 | Calls fail for at most 30 s after a partition | Yes | `healed-partition-hides-route` |
| W6 | | The target for default clients is within 10%, on 10,000 nodes | Yes | The target is restored, and [missed](earlier-figures.md#simulated) |
| W7 | H4 | 512 MiB is enough for a gateway's default limits | No | It is enough to run, and watches past half of the heap get 429 |
| W8 | R2 | A discarded execution sees no two commits in another order | No | It may: the price of one round |
| W9 | R4 | No result waits for a watch | No | Up to 5 s, so that the watch does not starve |
| W10 | N6 | A slow voter exposes a rollback, and a container's hardware address a clone | Yes | The first holds again (`SlowOwnerResumptionScenarioTest`). Serial numbers replace the second: `cloned-volume` |
| W11 | S6 | `chown -R` causes no outage | No | The store is suspect, because a restore can look the same |
| W12 | L3 | IDs stay valid after an adoption | Yes | Those without an outcome expire. The earlier promise let a retry apply twice |
| W13 | L4 | The later of two revivals wins, and a fork stops no healthy shard | In part | Both stop, because the winner lost commits. `independent-fork-stops-shard` |
| W14 | L4 | A revival is safe to interrupt | Yes | It must be repeated. `failed-revival-returns`, `revival-half-applies` |
| W15 | I2 | A reused ID is rejected after a revival too | No | Holds again (`RevivedOutcomeScenarioTest`) |
| W16 | I7 | A backlog of orphans refuses no write | Yes | Holds again (`OrphanOverloadScenarioTest`). Late outcomes remain: `slow-quorum-inherits-orphans` |
| W17 | F3 | Other shards serve beside a lost one, and after its return | Yes | `undelivered-commit-locks-healthy-records`, `returning-nodes-close-admission` |
| W18 | H4, S4 | Reads end beside appends, watches stay within the heap, and deletions free a node | In part | The second holds again (`DatagramTransportTest`). `append-chain-stalls-reads`, `tombstones-exhaust-disk-limit` |
| W19 | S1 | The documents did not say that a node cannot free space on a full disk | No | It still cannot, but it starts there (`StoreProcessTest`) |
| W20 | D1 | A node's invite reads and writes records | No | Dropped by design |
| W21 | X4 | `--keep-generation`, and `--since` with an export of any release | No | Dropped. `--keep-invites` and a revival replace the option |
| W22 | R8, S3, J14, S2, F8, H9, V2, V3 | Eight sentences that a rewrite of the changelog dropped | No | [Restored](../docs/guarantees.md#smaller-promises), with their tests. J14 needed a [fix](bugs/pause-waits-for-hung-disk.md) |
| W23 | V1, V13, H11 | Two round trips; about two commits a second on one record; no exception for `/v1` clients | Yes | The price of [conditional writes](conditional-writes.md#cost), of [a waiter's rule](bugs/revival-lowers-version-in-healthy-shard.md), and of two fixes for late and repeated commits |
