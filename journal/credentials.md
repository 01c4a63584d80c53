# Credentials

A booking meets 25 to 40 owners that have never seen the phone. Each must learn the phone's rights
from its first datagram, and none may be able to issue or reuse a credential.

## Proving a credential

Microseconds in a hot loop, on OpenJDK 17 and a busy machine. X25519, which each first contact already
costs, took 84 to 118.

| Option | C1 / C2 | Bytes | Verdict |
|---|---|---|---|
| A MAC under a key that all nodes share | 4 / 1 | 16 | Every node could issue credentials, even after its revocation |
| Ed25519 over the member's X25519 key | 120 / 64 | 64 | Chosen. The key agreement already proves possession |
| A member's signing key that certifies each client | Twice that | 160 | Chosen only for nodes, whose identities exist already |
| RSA-2048 with exponent 3 | 66 / 19 | 256 | About 7 kB more for each booking. Not built |
| Beside the signature, a MAC under the full invite | 4 / 1 | 16 | Chosen. It helps only nodes that could issue anyway |

Certifying the transport key made all clients of one member one peer. A 4-byte instance ID, XORed into
the public key, separates them with no second agreement. A client checks no owner's credential,
because it has each key from an authenticated node.

## Cost

`standard` with 30 node processes under C1, 3,000 clients, 50,000 records and 60 bookings/s, for 25 s
after 15 s, on 8 cores of a heavily loaded machine. A booking made 16 first contacts. The builds are
f979fc71, patched so that the benchmark's clients are members, and its parent.

| Build | Node CPU, ms a booking | Phone bytes | Datagrams from nodes | p50 / p99, ms |
|---|---|---|---|---|
| No credentials, two runs | 80.8; 71.3 | 69,400; 68,000 | 185; 184 | 980 / 1,920; 950 / 1,801 |
| Members; nodes with the full invite | 91.9 | 74,100 | 187 | 986 / 2,716 |
| Members; nodes with nodes' invites | 95.1 | 73,200 | 185 | 973 / 2,272 |

The median shows no extra round trip. **These runs miss the target of 10% more CPU:** they are 14% and 18%
above the baseline of the same seed. They are single runs, and the two baselines differ by 13%, so they
settle little. The checks in a hot loop would explain only 0.1 and 2 ms. The rest, and the higher p99, were
not profiled. A first attempt, with the three builds side by side, overloaded the cores and was discarded.

## Revocation

| Option | Verdict |
|---|---|
| A record for each subject | A quorum read at each first contact, and an outage would block revocation |
| Short lifetimes | Needs an issuer that is always online |
| A counter for each subject | Needs no clock, but issuing would need a running network |
| Signed cutoff times on every node | Chosen |

A node forwards a new entry to 3 neighbors and 4 random peers, and compares a digest every 15 s. The
largest tests have 60 nodes, and 2,500 revocations on 3 nodes.

## Replacing the secret

No message can tell the operator from the thief, so each node gets the new authority by a local restart.
The old authority endorses the new key, so restarted and other nodes work together. Ending the old
secret is one more revocation, which only the new key can sign. The traffic secret stays, as every
member knows it.

## What went wrong

- The key for nodes of unknown identity lets any node forge such a datagram from any sender. Those messages
  are therefore signed, or limited to requests without an effect.
- Presenting the credential in every unanswered retry took an idle watch without a quorum to 2.46 MB a day.
  A client now stops after 30 s, and a node that returns asks for it.
- The benchmark's members first created IDs without the network's ID. The simulator, whose network has
  none, passed, and real nodes refused every booking.
- A gateway without a token served `Bearer undefined` with its own full access.

## Not solved

Clients know no revocations, so a revoked node can deceive a client that still contacts it.

## A node's invite

Any volunteer could export and change every record with the released command. A credential that only stores is impossible here: recovery delivers writes that
no receiver can verify, and a delegate reads any key. So the client refuses calls on records, and owners refuse scans, export pins, watches and commit lists, which no node sends.
A revival still works with such an invite, because an adopted directory may have no other. It then lists no transactions, and says so before it asks.
