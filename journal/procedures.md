# Procedures

## Problem

Rights are per key, so a modified app could write a slot and omit its payment. A member's function also cost the phone about 10 kB.

## Decisions

- A [procedure](../docs/procedures.md) runs as an ordinary function on the delegate's coordinator, so it gets queues, credit locks and the staged commit.
- Round 1 starts with the member's first message, while the nonce travels. Nothing is submitted before the nonce returns.
  `Delegation.procedure` holds in 114,376 states, and its weakening `EarlyStepCommits` violates `RefusedNeverCommits`.
- A cached definition of any age may start a call, and is confirmed during round 1. A result needs a read at most 45 s old. There is no timer.
- The delegate's lock requests replace the member's first notices. That took the phone from 3.0 kB and 13 datagrams to 1.6 kB and 6, at equal latency.
- CEL needs the full protobuf runtime, and clients have the lite one. `quorate-procedure` relocates its copy (4.4 MB), so no client changes.

## Measurements

`quorate simulate --profile NAME --scale 0.03 --duration 30s --warm-up 8s`; p50 / p99 in seconds; no violation.

| Profile | Latency | Datagrams of the phone; of the nodes |
|---|---|---|
| `lending-procedure`, seeds 1 and 3 | 1.12 / 1.85; 1.12 / 1.80 | 6; 259 |
| Seed 2, in which a delegate is killed | 1.15 / 2.11 | 6; 259 |
| Seed 1, with the lender read from the listing | 1.26 / 2.62 | 6; 348 |
| `lending-ledgers`, seed 1 | 1.14 / 2.28 | 23; 253 |
| `lending-rights`, a lighter booking, seed 1 | 1.05 / 1.65 | 23; 184 |

The median meets its target of 1.2 s, and **the p99 misses 1.8 s** in two seeds. The slowest calls wait for rivals, for a vanished member's early locks, or for a dead delegate.
The traffic is from `--scale 0.01 --nodes 40 --duration 20s --datagrams` with no vanishing member.

Random seeds 1,101 to 1,260 pass; seeds below 1,101 draw no procedure. The random runs have no dishonest caller, which `DishonestCallerScenarioTest` covers.
Four fuzz tests ran for 60 s each, and found one fault: control characters in a source.

## Wrong guesses

- An abort's outcome and a member's redacted receipt have neither `result` nor `requirement`, so a retry reads the receipt.
- Parsed JSON takes up to 30 times its text. A call is limited to 50,000 values, and keeps only the text between rounds.
- An independent, model-run test found that a shared read of an absent name may precede the first publication, that a replaced definition could still exceed the read limit,
  and that CEL's `duration` is quadratic: one record blocked a node for 7 s. It now needs a literal.

## Next

- Omit the first notices of delegated functions too.
- Derive the early locks' timeout of 1 s from the member's round trip.
