# Restoring an export with its credentials

## Problem

An export could be imported only into a new network, which had a new secret. That invalidated every member's invite.

## Choice

Credentials do not sign the generation, so `init --restore` keeps the secret and draws a [generation](id-generations.md).
It adds no message or state: the first configuration has the `awaits_import` of a shard that a revival creates empty.
It was not modelled, and the random runs do not reach it.

| Question | Chosen | Rejected |
|---|---|---|
| How does a caller of a gateway convert its invite? | Java converts it from the 401. Others call `GET /v1/invite` | The invite in the 401: error bodies are logged. A Protobuf editor and CRC-32 in TypeScript: no other language gains |
| What does a gateway of the old generation tell a converted client? | 503 | `generation_changed`, which would return the client to the old network and lose its commits |
| May the import start with one owner? | No; `awaits_owners` comes first | It would confirm records that have one copy |
| What does the import of another network's full export do? | Nothing without `--keep-closed`. At first it opened the network, which then served the wrong records | Loading it and staying closed: the right import would skip the keys that both have |
| Can a restore change the retention? | No | Every issued invite has the genesis parameters |
| When does `FallbackClient` ask a gateway for the generation? | After a call or watch has failed, or UDP is silent | Only after silence: one old node that answers probes keeps the client on UDP for good. At each start: a TLS connection for every client |

The operator's full invite may be older than the export, so the new invite remembers the export's generation too.
Members need that to ask for their IDs of that generation.

An old majority that returns still serves the clients that have not converted. It cannot hear of the restore.

## Measurements

Three node processes and the command shared 3 cores of a busy machine. Values had 300 bytes. Each figure is one run, so only large differences count.
After every run, a new export had the same record and revocation lines.

| Records | Revocations | `init` | Until the import's first record | Whole import |
|---|---|---|---|---|
| 100 | 10 | 1.0 s | 2.4 s | 4.0 s |
| 101 | 50,000 | 8.6 s, 7.2 s | 56.6 s, then 10.9 s | 57.8 s, then 11.9 s |
| 300,000 | 50,000 | 10.6 s, 8.8 s | 60.4 s, then 15.5 s | 147 s, then 77 s |

The first guess for the 60 s was that the joining nodes verify 50,000 signatures. But a repeated import took 51 s, with 2 s of CPU time on each node.
Each delivery of 160 revocations waited for a route refresh. Later deliveries now use the previous route, and the repeat takes 8 s.
That accounts for 45 s of the large import's gain; no change explains the other 25 s.

Nearly all of the remaining time for revocations is CPU time of the command, which checks the signatures on one thread.
