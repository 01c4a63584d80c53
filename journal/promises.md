# Promises

This is a model-compiled list of what the project's requirements and the documents promise; a `.java` source means that class's Javadoc.
The source CHANGELOG.md means its text at commit a37714e0.
The [known issues](../README.md#known-issues) are the open bugs that break them. Labels are stable, so their numbers have gaps.

## The requirements

- B1 "Saved means acknowledged. A commit is reported only after the decision record and every touched record reach a write quorum of their current owners. It survives losing any minority of each record's owners."
- B2 "All or nothing. No read, now or later, shows some records of a transaction updated and others not."
- B3 "No lost updates. Two transactions that read the same version of a record never both commit. One is refused and may retry."
- B4 "Bounded uncertainty. An "unknown" result settles to exactly one outcome, committed or aborted, within 30 seconds. Retrying with the same transaction ID never applies it twice."
- B5 "Forward only. Each record's version only increases as any client observes it. If quorum is unreachable, the store refuses the transaction rather than partly applying it."
- B6 "Orphaned locks. About 1 in 3 phones drops mid-transaction. If locks wait for a generous timeout, 5% hot records freeze and throughput collapses."
- B7 "Owner drift. With 10% of peers leaving each hour, a record's closest group changes every few minutes. Commit can reach peers that never saw the pending step."
- B8 "Ambiguous timeouts. At 300 ms tail delay, 1 to 2% of commit messages time out. Blind retries then double-apply, or replicas split their votes."
- B9 "a transactional key-value store that lives on an open peer-to-peer network"; "200,000 phones and laptops, about 40,000 online at once. It holds 5 million records"; "At peak it runs 3,000 transactions per second."
- B10 "up to 1,000 node processes on the test machines, with injected 50 to 300 ms delays, packet loss and steady churn."
- B11 "A durable decision record, also stored in the network, lets any peer settle a transaction whose coordinator vanished."

## Transactions and results

- T1 Commits are strictly serializable, and raise the version of every record read, expected or written. (docs/guarantees.md)
- T2 A refused ID has not committed and never will. (docs/guarantees.md)
- T3 A wrong `expect` (0: never existed) gives `conflict`/`version_mismatch` with the key. (docs/command-line.md)
- T4 `add` (absent is 0) and `append` fail as `guard` with key and kind: `below_minimum`, `above_maximum`, `not_a_number`, `value_too_large`, `version_exhausted`. (docs/command-line.md)
- T5 `retryable` is true only for `unavailable`, `aborted`, and a contended or kindless `conflict`. (docs/command-line.md)
- T6 Concurrent `add`s all commit unless they break a bound; `append`s all commit, in one order. Rivals queue oldest first. (docs/java-api.md)
- T7 `decline` or an exception writes nothing; the exception is rethrown. (docs/java-api.md)
- T8 A contended call whose turn would come too late is refused with `conflict`; a function of a few seconds does not starve against guarded updates. (docs/java-api.md, CHANGELOG.md)
- T9 `guard` is reported only if the update really breaks its guard. (docs/protocol/transactions.md)
- T10 The reads behind a decline, an exception, or a refusal for a guard, a version or a right are strictly serializable; otherwise the function reruns or the call is `unavailable` or `conflict`. (docs/guarantees.md)

## IDs and retries

- I1 An ID applies once across all calls and clients; a repeat is committed with `by_earlier_call`. (docs/guarantees.md)
- I2 Another request under a committed ID writes nothing: `TransactionIdReusedException`, exit 2, `id_reused`. (docs/guarantees.md)
- I3 Resolving is final and aborts an uncommitted ID. A peek changes nothing, and finds every stored outcome that a call has reported. (docs/guarantees.md)
- I4 A bound ID commits only on its client; elsewhere it gives the earlier commit or `ABORTED`. A portable ID (any UUIDv7) commits anywhere. (docs/guarantees.md)
- I5 Outcomes last 7 days (`--retention`) of elapsed time; then the ID is expired and cannot commit. An ID further ahead than that is an input error. (docs/guarantees.md)
- I6 Wrong clocks neither delete outcomes early nor expire new IDs. (CHANGELOG.md)
- I7 An ID whose receipt a quorum has locked has an outcome within 30 s, unprompted, and leaves no lock. (docs/guarantees.md)
- I8 A client that vanishes before its function ends leaves an aborted transaction, 15 s after its last message. A minority that is cut off cannot abort a running call. (docs/protocol/attempt-recovery.md)

## Reads, snapshots and watches

- R1 Snapshots, watches and exports are strictly serializable: they have every commit acknowledged before they began. (docs/guarantees.md)
- R2 One execution reads one snapshot, even if discarded, plus its own writes. Only a discarded one may see two unrelated, concurrent commits out of real-time order. (Transaction.java)
- R3 A watch gives the current state, then snapshots with no lower and at least one higher version; it may skip versions. After a fork it returns to the network's records. (QuorateClient.java, docs/guarantees.md)
- R4 A watch never falls below what its own client has read or committed. (docs/guarantees.md)
- R5 `DISCONNECTED` comes within about 25 s (45 s if some owner answers); the watch reconnects, with missed changes before `CONNECTED`. (docs/java-api.md)
- R6 Past 32,768 subscriptions on an owner, a watch is `POLLING` and lags at most 20 s. (docs/java-api.md)
- R7 Listener calls never overlap, may close the watch, and may throw without ending it. (Watch.java, docs/java-api.md)
- R8 An idle watch needs under 2 MB a day. (CHANGELOG.md)

## Faults and availability

- F1 With 3-4, 5-6 or 7+ nodes, a shard has 3, 5 or 7 owners and may lose 1, 2 or 3 at once. (docs/operations.md)
- F2 Commits continue with a minority killed, paused, cut off, full, wiped, rolled back, corrupt or duplicated, and with lost, replayed or altered datagrams. (docs/guarantees.md)
- F3 Without a majority, new transactions are `unavailable` and reads fail; other shards serve. (docs/guarantees.md, docs/recovery.md)
- F4 Within 30 s of any fault's end, full restart and full disks included, commits resume with no operator; shards regain their owners; no node exceeds a 256 MiB heap. (docs/guarantees.md)
- F5 A killed or frozen client's attempt is settled by the owners; thawed, it reports that outcome, retries or says unknown. (docs/guarantees.md)
- F6 Under overload calls wait; one that would wait over a quarter of its timeout, or 5 s, is `unavailable`. After the first 3 s most refusals take a round trip or 500 ms. One flooding sender does not stop others. (docs/guarantees.md)
- F7 Silent, slow, lossy or stalled owners are replaced (1 of 7 in about 11 s); one cut link replaces nobody. Shards shrink to 3 owners and grow back. (docs/protocol/ownership.md)
- F8 After a power cut, up to 7 nodes serve after 4 s, or 11 s if an owner is away. A restart within seconds causes no copy. (CHANGELOG.md)
- F9 A new network serves nothing below 3 nodes, unless `--single-node`. A node may own shards after 30 s, if reachable. (docs/operations.md)
- F10 A node keeps its identity across address changes; host names are resolved again; IPv4 and IPv6 work at once. (docs/operations.md)
- F11 In a partition, a shard serves only clients that reach a majority of its owners. (docs/guarantees.md)
- F12 Newcomers and one household get no majority of a shard, if other peers allow it. (docs/protocol/ownership.md)
- F13 Wrong clocks affect progress only, and only while no majority of nodes agrees on the time. (docs/guarantees.md)

## Storage and erasure

- S1 A kill or power loss keeps every acknowledged write. A full or hung disk acknowledges nothing and needs no restart. (docs/storage.md)
- S2 A damaged or deleted store file causes no wrong answer, also while running; co-owners repair it. (CHANGELOG.md)
- S3 Deleted values leave running owners' files within a minute (usually 10 s, replaced ones too); a tombstone has no key text. (CHANGELOG.md, docs/storage.md)
- S4 Over `--disk-limit` a node refuses new data, accepts deletions, hands off, and takes no shard until 10 minutes under it. (docs/storage.md)
- S5 A node refuses a locked or retired directory, another network's invite, and roles without `identity`. (docs/storage.md)
- S6 `mv`, `chmod -R` and `chown -R` of a stopped node are not a copy; a restore by a plain `cp` or `rsync` is. A copied store rejoins by handoff. (docs/storage.md)
- S7 Every start verifies all pages. After an internal error a node restarts from its store within 0.1 to 30 s. Logs and `status` name storage faults. (docs/storage.md)
- S8 A node deletes no record that the current owners may lack. It writes them to `set-aside/` in the import format, and `status` says so. (docs/storage.md)

## Java client and outbox

- J1 The client is thread-safe. Blocking calls return within the timeout (20 s) and defer interrupts. (QuorateClient.java)
- J2 `close` is idempotent; transactions in flight end `Unknown`; later calls throw `IllegalStateException`. (QuorateClient.java)
- J3 Past 256 async calls, futures fail with `RejectedExecutionException`, having sent nothing. Callbacks may block. (QuorateClient.java)
- J4 Conflicts rerun the function until the timeout. A nested transaction on a key it read throws `IllegalStateException`; one on another thread gets the function refused with `CONFLICT`. (QuorateClient.java)
- J5 The outbox stores each ID before use and reports it after a restart, oldest first; labeled IDs (4,096 bytes) stay until acknowledged. (QuorateClient.java)
- J6 With 4,096 stored IDs or a failed or hung disk, a new transaction throws and sends nothing. One client per directory. (QuorateClient.java)
- J7 Network time ignores the device's clock and is constant in an execution. (Transaction.java)
- J8 An ID created with keys needs only their shards. The client changes socket after 4 s of silence. (QuorateClient.java)
- J9 `pause` stops all traffic and disk access until `resume`; `close` frees port and directory; after `drain`, stopping costs no redundancy. (QuorateNode.java)
- J10 The jars survive R8 and clash with no Protobuf, Guava or Bouncy Castle. `TestCluster` runs real nodes. (docs/java-api.md)
- J11 The demo has one winner of a race, and a phone killed twice learns each outcome. (examples/lisbet-commons/README.md)
- J12 `connect` waits for no node; `createTransactionId` waits at most 3 s; `createTransactionIdAsync` does not block. (QuorateClient.java)
- J13 A client with a state directory remembers peers beyond its invite. (docs/operations.md)
- J14 Calls, `close` and `pause` end within 5 s of their timeout, whatever the disk does. Text with an unpaired surrogate throws. (CHANGELOG.md)

## Command line

- C1 Exit codes: 0 success; 1 error, unwritable output or unavailable read; 2 bad input, with no lock; 3 refused; 4 unknown or expired; 5 only nodes of another wire version answered. (docs/command-line.md)
- C2 Results go to stdout, logs to stderr; `--json` is one line; absent is null; non-UTF-8 is `value_base64`. (docs/command-line.md)
- C3 `txn` takes a BOM; unknown fields, duplicate keys, fractions and trailing content are errors naming line and field. It needs 1+ records, one write per key. (docs/command-line.md)
- C4 `node` never creates a network; on SIGINT or SIGTERM it hands off for up to 5 s and exits 0. An interrupted `init` can be rerun. (docs/command-line.md)
- C5 `cluster` prints `ready` at target, reopens DIR, grows or shrinks to N, and its nodes exit if it is killed. (docs/command-line.md)
- C6 `--bandwidth-limit` caps copies and large values; `watch` reports disconnections on stderr. (docs/command-line.md)
- C7 The tutorial works as printed; a release needs only Java 17. (docs/getting-started.md)
- C8 `check` exits 0, 1 on a violation, 2 on a bad file, naming the line. (docs/history-format.md)
- C9 `time` is the median of the nodes' clocks; `locate` gives shard, epoch and owners; `invite` changes the bootstrap addresses. (docs/command-line.md)
- C10 `--map-port` maps the port by UPnP, NAT-PMP or PCP in 10 to 60 s. (docs/operations.md)

## HTTP gateway, TypeScript and status page

- H1 A retry may go to any gateway. Answers match the served openapi.json. `timeout_ms` is 1 to 60,000. (docs/http-api.md)
- H2 200 committed, 409 conflict or aborted, 422 guard, 503 unavailable, 504 unknown, 410 expired, 400 `id_reused`; other failures are `{error, message}`. (docs/http-api.md)
- H3 A watch stream stays open in outages, has a comment every 2 s, reports states with `states=true`, and frees its slot within 4 s. (docs/http-api.md)
- H4 Limits: 256 requests, 10,000 watches within half of the heap (429), 8 MiB body (413), 128 KiB headers (414, 431), 30 s slow caller (408). 512 MiB suffices. (docs/http-api.md)
- H5 On SIGTERM, new requests get 503, those in flight are answered, and watches close. (docs/http-api.md)
- H6 TypeScript applies the retry rules and reruns on conflict; an unawaited read or nested transaction rejects and commits nothing. (docs/http-api.md)
- H7 TypeScript: `value` throws on non-UTF-8, `bytes` works, versions from 2^53 are bigints, and a lost gateway is `disconnected`. (docs/http-api.md)
- H8 The page works offline, asks for the token, dims after 2 s, keeps departed peers a day, and calls a handoff an outage only after 10 s. Lookups never abort. (docs/monitoring.md)
- H9 TypeScript copies its arguments, and sends long key lists with `POST`. (CHANGELOG.md, docs/http-api.md)
- H10 The gateway works behind nginx with the supplied configuration. If its heap is exhausted, it says so and exits. (docs/http-api.md)
- H11 A `/v1` client works with every later release. A listed origin may call with an invite, and gets 401 without one. (docs/http-api.md)
- H12 `FallbackClient` uses HTTP after 3 s without a compatible node, and a change of transport never applies an ID twice. (docs/java-api.md)
- H13 With `function=true`, a stale `expect` gets 412 and the ID stays open. A repeat with the same `call_tag` has `by_earlier_call` false. No commit starts after `deadline_ms`. (docs/http-api.md)
- H14 A busy key does not starve a function through a gateway, which holds the read locks of up to 64 functions. (docs/http-api.md)
- H15 After a restore or an adoption, an earlier invite gets 401 `generation_changed`, and `GET /v1/invite` converts it; an ended one stays ended. (docs/http-api.md)

## Export and import

- X1 An export is one snapshot while commits and handoffs go on; import reproduces keys, values, versions and deletions. (docs/import-export.md)
- X2 FILE is owner-only, and replaced only if it is an export and the new one is complete. Stdout is written at the end. (docs/import-export.md)
- X3 Export restarts up to 4 times, and exits 1 without a quorum; `--allow-partial` lists `missing_shards` and exits 0. (docs/import-export.md)
- X4 `--prefix` omits deletions; `--since` gives all changes, and refuses a base from a fork, an earlier release, or from before an adoption or revival; a chain restores with `--overwrite-older`. (docs/import-export.md)
- X5 An export's extra disk is freed at its end, or 90 s after its client vanishes. (docs/import-export.md)
- X6 Import writes nothing after an invalid line, a lone header or trailer, or a wrong count. BOM, CRLF and empty lines pass. (docs/import-export.md)
- X7 Import writes only never-written keys, unless `--overwrite-older` or `--overwrite`; versions never fall; skipped and repeated keys are named. (docs/import-export.md)
- X8 An interrupted import says how far it came, and a rerun finishes. (docs/import-export.md)
- X9 An import of versions expires every older ID with no outcome, the network's own too, and every such ID from a UUID library. It is refused if its records may be from elsewhere and a foreign ID has an outcome. (docs/guarantees.md, docs/import-export.md)
- X10 Of lines with one key the last applies, unless its version is lower. `key_base64` is accepted. Java import and export use bounded memory. (docs/import-export.md)

## Leave, recover, restore

- L1 `leave` retires a running or stopped node without loss, deletes its store, keeps `set-aside/`, waits for an eligible node, and refuses the last node. A timeout exits 1 and can be rerun. (docs/recovery.md)
- L2 If every store is a copy, no shard serves, and logs and `status` say so. Adopting copies of stopped nodes loses nothing. (docs/recovery.md)
- L3 An adopted network has its own generation and cannot reach the original; outboxes stay valid, and an earlier ID has its stored outcome or is expired. A copy stays out of the network while its original answers. (docs/recovery.md)
- L4 Revival waits 15 s, refuses a shard with a quorum or a returned owner, merges all copies but a fork's, can be interrupted, settles the transactions in flight before it opens, lets no version fall or repeat, and lists possibly half-applied transactions (up to 200,000). Two unrelated revivals stop until `--keep` chooses one. (docs/recovery.md)
- L5 A `--create-empty` shard stays closed until a full import or `--open`. Lost owners that return set their records aside and rejoin. (docs/recovery.md)
- L6 Without a terminal or `--yes`, `recover` changes nothing and exits 1. (docs/recovery.md)
- L7 One node with a lost or restored directory just starts, and loses no data. (docs/recovery.md)
- L8 `init --restore` starts a new generation with the export's revocations, and refuses a foreign, truncated or partial export. Calls are `unavailable` until the import ends, and every earlier ID is expired. (docs/recovery.md)
- L9 After a revival, every version in the shard is above a floor, expected version 0 still passes for an absent key, and earlier IDs without an outcome are expired. (docs/recovery.md)
- L10 After `recover --keep-invites` and a revival, clients keep running with their invites. (docs/recovery.md)

## Upgrade and compatibility

- U1 0.3.0 starts on directories of 0.1.0 and 0.2.0; invites, outcomes and outboxes stay valid, and earlier exports import. (docs/operations.md, docs/import-export.md)
- U2 An interrupted migration starts over. An unknown store, invite or export version is refused, naming both versions. (docs/storage.md)
- U3 Differing wire versions are named in both logs, the client's error and `status` (not with 0.1.0). (docs/operations.md)
- U4 A rolling restart that waits for `at_target` between nodes is supported within one wire version. (docs/operations.md)

## Security

- A1 Outsiders can neither read nor forge traffic; a wrong invite gets no answer. (README.md, docs/command-line.md)
- A2 Datagrams are at most 1,200 bytes; an unvalidated address gets at most 3 times what it sent. (docs/transport.md)
- A3 Off loopback, a gateway needs a token of 16 to 1,024 characters; only health checks and static files are open. (docs/http-api.md)
- A4 Cross-site requests get 403; unlisted `Host` names and non-JSON transactions are refused. (docs/http-api.md)
- A5 Private keys, invites and tokens are never logged; key and invite files are owner-only; no input forges a log record. (docs/monitoring.md)
- A6 Only the `control` secret retires a node. (docs/recovery.md)

## Limits and bad input

- Z1 Keys 1 to 512 bytes, values 256 KiB, 64 records per call, 1 MiB of writes per transaction; more is refused before any lock. (docs/limits-and-trust.md)
- Z2 A client has at most 20,000 watches; Java input past a limit throws `IllegalArgumentException`. (docs/limits-and-trust.md, QuorateClient.java)
- Z3 JSON input is at most 8 MiB, durations `36500d`, imported versions 2^62 + 2^61 + 1. (docs/command-line.md, docs/import-export.md)
- Z4 No faulty minority hangs a large value's transfer. (CHANGELOG.md)
- Z5 An invite has a checksum, up to 64 addresses and 32,768 characters; whitespace and BOMs are ignored. (docs/transport.md)

## Status and monitoring

- M1 `status` exits 1 and names each shard without a quorum, and says why a node is unreachable. (docs/command-line.md)
- M2 `available` is false if a majority's disks are full or stalled; `at_target` if any owner's is, or lacks the old outcomes. (docs/command-line.md)
- M3 `/health/ready`: a gateway heard a node within 3 s; a node is eligible and not joining; else 503 with a reason. (docs/monitoring.md)
- M4 `/metrics` has the listed Prometheus metrics; a node serves HTTP only with `--metrics-listen`, and shows no key or value. (docs/monitoring.md)
- M5 `--log-format json` writes one object a line. (docs/monitoring.md)
- M6 `/v1/status` is cached for 1 s, and takes 3 s if a node is silent. (docs/http-api.md, docs/monitoring.md)

## Credentials

- D1 A full or member's invite works wherever a client takes an invite. A node's invite runs nodes, `status`, `locate`, `leave` and `recover`; its calls on records are forbidden. (docs/credentials.md)
- D2 Issuing contacts no node and stores nothing. A subject has up to 256 bytes, and with its permissions up to 1,024. Members and nodes share one set of subjects. (docs/credentials.md)
- D3 `revoke` ends every credential issued to the subject so far; a later one is valid. It returns once a quorum's worth of nodes has stored it; every reachable node follows within 60 s. A node that was offline fetches what it lacks. (docs/credentials.md)
- D4 One full invite can revoke 250,000 subjects, at about 110 bytes each on every node. (docs/credentials.md)
- D5 With an expired or revoked credential, Java calls throw `CredentialException` with the reason, and a watch ends and calls its failure listener; a command prints the reason and exits 1; a gateway answers 401 `unauthorized`; a node loses its shards and stops with the reason, and restarts with a new invite. (docs/credentials.md)
- D6 If a transaction had started, that error names its ID (exit 4, `"outcome": "unknown"`). A new credential of the same subject, or the full invite, resolves it. (docs/credentials.md)
- D7 Expiry follows network time; a node with no agreement on it ignores members. Nodes refuse a member's credential dated over a minute ahead. One dated after its revocation survives it. (docs/credentials.md)
- D8 During a replacement of the full invite the network keeps serving, and keeps its records, outcomes and outboxes. Old members' invites work until step 4. (docs/credentials.md)
- D9 `finish-replacement` ends the old full invite and every credential from it, for good. It refuses while it finds a node on the old secret, unless `--force`; such a node stops. It may precede step 3. (docs/credentials.md)
- D10 The new secret never crosses the network; a node ignores `--invite old` once it has run with the new one. `status --json` has each node's `subject` and `secret_number`. (docs/credentials.md)
- D11 A node's invite cannot issue or revoke credentials, learn the full invite, or pass as a member. Revocation cuts it off from other nodes. (docs/limits-and-trust.md)
- D12 A gateway serves `Authorization: Bearer INVITE` with that invite's rights and no token. A missing right, status and metrics get 403. An expired, revoked or forged invite gets 401, and ends a watch with `event: error`. Other callers get the gateway's own access, which may be a member's. (docs/http-api.md)
- D13 A gateway keeps 256 idle callers' clients (one socket each), and closes the least recently used. Without a token it answers 401 to a bearer value that is no invite. TypeScript takes `invite`. (docs/http-api.md, CHANGELOG.md)
- D14 After an adoption or a restore, credentials stay valid once their invites are converted. An export has every revocation made 60 s before it, and an import into that network applies them; `recover` says from what time to repeat the others. (docs/recovery.md)

## Members' rights and delegation

- G1 Snapshots, watches, reads and expected versions need `read`; `put` and `delete` need `write`, which allows every `add` and `append`; `append` needs `append`. (docs/guarantees.md)
- G2 A negative `add` needs `debit`, and the number stays at 0 or above. A positive `add` needs `credit`, and debits of at least the same sum under that permission's prefix. A maximum, a minimum that is not between 0 and the delta, or an `add` above 2^62 needs `read` too. (docs/guarantees.md)
- G3 A transaction beyond these is refused as `forbidden` (not retryable; 403) with the key and the right, and changes nothing. Other calls throw `ForbiddenException` (exit 3), as do export, import and `status`. (docs/guarantees.md, docs/command-line.md, docs/http-api.md)
- G4 A transaction may read a key that it cannot write; its commit raises that version and keeps the value. A node holds the lock, for at most 12 s. (docs/guarantees.md)
- G5 A member commits and resolves only IDs (UUIDv8) created with a credential of its subject. It can read, but not abort, the recorded outcome of a full invite's ID. After an import it gets expired for any other member's ID. An administrator resolves every ID, and commits no member's. (docs/guarantees.md)
- G6 Whatever a member sends, the promises hold for every key on which it lacks `read` or `write`, and no other transaction is split, lost or repeated there. On other keys it can hold a lock for about 40 s at a time. (docs/guarantees.md)
- G7 A delegated transaction commits once: a changed version reruns the function, a silent delegate is replaced, the receipt lets only one commit, and a duplicate never overturns a refusal. (docs/protocol/members.md)
- G8 Limits for each subject on each node: locks 3 MiB and 1,024 attempts (`unavailable`); lock age 20 s; 4,096 attempts without outcome; delegations 2 MiB (32 KiB each plus request and records), 12 s for each step; a delegate's locks last 5 s while the function runs, one at a time on a key that the member may not overwrite; uploads 4 MiB in 2 s; 512 held reads, 2,048 watched keys (then polling); 16 barriers. (docs/protocol/members.md)

## Owned records

- O1 With `own`, a member puts or deletes only a record that is absent, names it, or has expired in network time, whatever its client sends. Others are refused as `owned_by_other`, and a value that does not name it as `invalid_owner_line`. (docs/credentials.md)
- O2 `own` needs `read`, and permits no `add` or `append`. An expired hold stays readable. (docs/credentials.md)

## Listing

- P1 A page shows each transaction wholly or not at all, and has every commit acknowledged before the call. Of two unrelated commits during the call, it may have only the later one. (docs/listing.md, docs/guarantees.md)
- P2 A key that exists throughout a listing appears exactly once, any other at most once, in hash order and without deleted ones. A page may be empty although more follow. (docs/listing.md)
- P3 A cursor does not expire. A member needs `read` on the whole partition. A bad partition, limit (1 to 1,000) or cursor is bad input, as is a listing in an upgraded network. (docs/listing.md)

## Change feed

- E1 Each commit's keys are reported at least once, in no order, and a snapshot that follows the report includes the commit. A deleted key is reported by its hash. (docs/changes.md)
- E2 A cursor does not expire, survives restarts, handoffs and splits, and works with every client and gateway of its network. A damaged or foreign one is bad input. (docs/changes.md)
- E3 A shard without a quorum is reported and keeps its part of the cursor; the others advance. A poll takes no lock, and needs the full invite. (docs/changes.md)
- E4 After a revival, or for a fork's cursor, `reset` precedes all keys of the shard. (docs/changes.md)
- E5 `--cursor-file` is replaced atomically after each page is flushed. (docs/changes.md)

## Several nodes in one process

- K1 No two nodes of one `node --nodes N` (up to 16) own the same shard. Each gets 1/N of the disk and bandwidth limits. (docs/operations.md)
- K2 A start that would leave out a sibling is refused. `leave` and `recover --data-directory` include the siblings. (docs/operations.md)

## Other promises

- V1 `declareWrites` changes no result; a function with one `getAll` and declared writes commits in two round trips. (docs/java-api.md)
- V2 Several `add`s or `append`s to one key in a function stay one guarded update, and need no read. (CHANGELOG.md)
- V3 Overlapping guarded updates usually commit in one round, even if their client vanishes after its proposal. Readers write no records. (CHANGELOG.md)
- V5 A transaction that begins after its ID's shard has lost its quorum blocks a record of another shard for at most 10 s, with the stated exceptions. (docs/guarantees.md)
- V6 If a coordinator releases an attempt that no decision quorum answered, the lock holders report the ID 7 s later. (docs/protocol/attempt-recovery.md)
- V7 A short outage, even of a third of the nodes, copies no old outcomes. Returning nodes get their own shards back, and others only 5 eligibility delays after the last repair. (CHANGELOG.md)
- V8 `export` and `exportRecords` start over by themselves; a Java consumer gets the records at the end, or streamed with `onRestart`. (docs/import-export.md)
- V11 `connect` learns the network time and a small shard map in the background. (CHANGELOG.md)
- V12 Owners ignore a member's timestamp that is beyond their bound and over 30 s ahead of network time. (docs/protocol/retention.md)
- V13 A contended version-checked record commits about twice a second at wide-area delays. (docs/java-api.md)

## Where the documents promise less than the requirements

- N1 (B9) Nodes and administrators are trusted; one dishonest node can break every promise, and can deceive a client even after its revocation. No encryption at rest, TLS or forward secrecy. (docs/limits-and-trust.md, docs/transport.md, docs/http-api.md)
- N2 (B9) Phones and NATed peers are only clients. No real phone or public Internet was tested. (README.md)
- N3 (B9, B10) A build before the correctness fixes ran 400 nodes, 2,000,000 records and 1,200/s. This version has not run on 1,000 nodes. A year of 40,000 nodes is estimated to lose 1.5 to 6 quorums. (docs/performance.md)
- N4 (B1) Owners are the current epoch's, not the closest now. A minority counts until repair ends, and newcomers in a handoff count. (docs/guarantees.md)
- N5 (B1) Shards may shrink to 3 owners or, by `leave`, 1. Syncs are trusted. (docs/protocol/ownership.md, docs/guarantees.md)
- N6 (B1 to B3, B5, F2) Some rollbacks and clones go undetected. A cut-off restored majority serves a fork, whose commits are set aside, and a transaction that reaches it can commit in part. (docs/guarantees.md)
- N7 (B1 to B5) No promise holds across `recover`. (docs/recovery.md)
- N8 (B2) Imports are not atomic; a partial export can have part of a transaction. (docs/import-export.md)
- N9 (B3) Blind writes, guarded updates and reads outside the transaction are not version-checked. (docs/java-api.md)
- N10 (B4) The 30 s run from the coordinator's last message, while quorums are reachable. An ID with no receipt lock at a quorum and no surviving lock may have no outcome until resolved. (docs/guarantees.md)
- N11 (B4, F4) After regional faults on 400 nodes, 13 of 311,270 IDs settled late. (docs/performance.md)
- N12 (B6, T6) 100 guarded bookings/s on one record have not passed on real nodes since the correctness fixes. (docs/performance.md)
- N13 (B4, X9) Expired is a third outcome. Where a revival has lost the outcome of an ID that is dated after it, a retry can apply again. (docs/guarantees.md, README.md)
- N14 (B5) Without a quorum, portable IDs (`--id`, the gateway's) give unknown. (docs/guarantees.md)
- N16 (B6) Snapshots with a busy key may time out. (docs/java-api.md)
- N17 (B9) After a step to 20 times the capacity, little commits for about 12 s. (README.md)
- N18 (R1) Concurrent `add`s may get versions out of real-time order. (docs/guarantees.md)
- N19 (F4) After 2,048 restarts of its majority, a shard keeps its owners until an adoption. (docs/limits-and-trust.md)
- N20 (S3) Stopped nodes, former owners and `set-aside/` keep values; key hashes stay for ever. (docs/storage.md, docs/limits-and-trust.md)
- N21 (Z1) A function's reads take locks before its writes can be checked. (docs/protocol/transactions.md)
- N22 (C4) With six other healthy owners, a stopping node hands nothing off. (QuorateNode.java)
- N23 (U1) Upgrading stops every node, one way. Mixed versions never ran. (docs/operations.md, docs/limits-and-trust.md)
- N24 Windows was tested only under Wine. (docs/limits-and-trust.md)
- N28 (G6) A member can break the promises on keys where it has both `read` and `write`, slow others down, delay an export, and infer a number that it may debit. (docs/limits-and-trust.md)
- N29 (D3) An offline node accepts revoked credentials until it has fetched the revocations. A credential is dated by its issuer's clock. (docs/credentials.md)
- N30 (D9) Until step 4 the thief has full access. (docs/credentials.md)
