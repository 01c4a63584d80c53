# Two keys with one position are taken for one key

**Found by** reading `RangeComparison`, and then every other use of a position.

A position is 62 bits of SipHash under a fixed key. Among 5 million keys, two share one with a probability of 3e-6. A search on one
core found such a pair in about 3 minutes: `kjcjgfkahcpkelpc` and `aaallcandgnlcped`. Each test below uses it, and failed before the fix.

| Use | What went wrong | Identity now | Test |
|---|---|---|---|
| The versions in a resumption's or revival's probe | The source omitted a record, because the other key had a higher version. A commit that only this source had was lost. | The storage key | `PositionCollisionScenarioTest` |
| The acknowledgements in `OutcomeProof` | One key's acknowledgements proved the other's write. It needs an owner that acknowledges only one of the two, and was shown only in a unit test. | SipHash under the attempt ID | `OutcomeProofTest` |
| The unordered keys of an append | An append passed an unready one that it had not checked, which broke real-time order. | 16 bytes of SHA-256 | `AppendOrderScenarioTest` |

A stored lock of an earlier release loses its list of unordered positions, so later appends wait until it ends.

**Harmless uses.** Read marks and a client's watch notices are shared by such keys, which only raises a mark or causes a read. Pages of
deltas, scans and commit lists never end between two rows of one position. A digest leaf at full depth holds them all.

| Option for the proof | Why not |
|---|---|
| Count as many keys with a quorum as the position has writes | A large write stays out of the proposal, and its acknowledgements would count for the other key. |
| The 16-byte hash | It doubles that list in each accept, and costs a SHA-256 for each write at 7 owners. |

**Cost.** Ten more bytes for each listed append, if an attempt has several. Not measured.
