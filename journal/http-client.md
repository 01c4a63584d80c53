# A stable client protocol

## Problem

A phone could not book where UDP is blocked, and an upgrade of the nodes locked out every phone.

## Options

The rejected ones were compared on paper.

| Question | Chosen | Rejected |
|---|---|---|
| What stays stable | HTTP `/v1`, at the operator's gateways | Old wire versions, which need two commit protocols at once. HTTP on volunteers' nodes, which would see members' private keys |
| Library | OkHttp, which runs on Android and can cancel a call | `java.net.http`, which Android lacks |
| Shared code | One outbox, function runner and watch over a `ClientTransport` | A second client with its own copies |
| A function's conflict | 412 leaves the ID open, so a stored ID stays valid for the rerun | A new ID for each execution, which the app could not store beforehand |
| A call in flight when UDP ends | The gateway resolves its bound ID | Committing that ID elsewhere, which would make the UDP client's refusals wrong |

The change of transport adds no message or vote, and was not modelled.

## Measurements

`FallbackBenchmark` makes 12 bookings that each read and write 3 records as a new member. The first one
includes `connect` in a cold JVM. The network was 7 node processes with `--network-profile standard`, which
delays only the nodes' datagrams. The gateway was behind nginx with TLS 1.3 and a TCP proxy that added a round
trip of 200 ms, with no loss or bandwidth limit. All shared 3 cores of a busy machine. Milliseconds:

| Client | Value | First booking | Median of later ones |
|---|---|---|---|
| UDP | 200 B | 831, 753, 923 | 563, 468, 633 |
| HTTP | 200 B | 2,382, 2,019, 2,749 | 1,400, 1,326, 1,281 |
| Fallback, UDP blocked | 200 B | 4,504, 4,421, 4,710 | 1,378, 1,413, 1,590 |
| UDP | 256 KiB | 3,171 | 3,144 |
| HTTP | 256 KiB | 2,855 | 3,168 |
| Fallback, UDP blocked | 256 KiB | 5,374 | 2,835 |

The target for the first booking was 6 s. The TLS connection opens during the 3 s wait for UDP.

Against a node of release 0.2.0, `put` exited with 5 after 3.5 s. The HTTP client has not run on an Android device.
