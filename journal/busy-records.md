# Reading busy records

Figures are p50 / p99 in seconds from the simulator. Ranges are over three seeds.

## A ledger with steady appends

A read or a watch of a record with 2 appends a second took 6 to 10 s. An append is nearly always pending there, so 86% of the
[validations](read-order.md) failed, and the reader then waited for a periodic barrier, which also delayed the writers.

That validation dates from a [cycle of adds](bugs/snapshot-real-time-cycle.md): an add can commit while an earlier one still
collects its locks. An append cannot, because it [waits](guarded-updates.md#appends-and-real-time) until the earlier ones have all their votes.

**Decision.** The only key with a new version needs no validation if its value is not an integer. Such a value is neither the result
nor the base of an add, and an append does not commit behind a pending add. This needs no new field in the record. A ledger whose
value is still a valid integer is validated as before.

7 nodes, delays of 50 to 300 ms, 1% loss, 360 appends by one client. A second client watches, and a third reads in a loop. The seed draws the times of the appends.

| | Read, before | Read | Watch, before | Watch | Append p99, before | Append p99 |
|---|---|---|---|---|---|---|
| Members | 3.6–5.5 / 7.8–9.7 | **0.7 / 1.2–1.3** | 2.9–3.2 / 7.2–8.0 | **0.4 / 1.1–1.2** | 2.8–3.0 | 1.4–1.5 |
| Full invite | 3.6–5.1 / 6.4–6.8 | 0.5–0.6 / 1.0–1.1 | 2.7–3.2 / 6.0–6.7 | 0.5 / 1.2 | 2.0–2.1 | 0.9–1.0 |
| Members, a value of 4 KiB | 4.2–6.6 / 10.4–10.7 | 1.2–1.3 / 2.6–2.7 | 2.1–2.5 / 7.5–8.5 | 0.6 / 1.6–1.8 | 2.7–3.2 | 1.4–1.5 |
| Members, with 3 quiet keys | 4.6–6.1 / 7.5–8.9 | 2.0–2.1 / 2.9–3.2 | 2.8–3.3 / 7.0–7.4 | 0.8 / 1.7–1.8 | 2.7–3.1 | 1.5 |

The reads of the last two rows miss the target of 2 s. A value above 1 KiB is downloaded in a further round trip, and the read repeats if it
has changed by then. Repeating at the downloaded version's timestamp in place of the clock's gave a p99 of 2.9 to 3.2. A first snapshot has
seen none of its versions, so it validates the ledger once, and only its retry is exempt.

`ReadOrder.tla` has the rule, with the weakenings `AppendPassesUnready` and `SkipEveryAppendedKey`. It has one key with appends and no floor round.
The second weakening first held, which showed that the model lacked the step in which an append becomes ready.

## A watch needs no validation of a reported write

A watch of several keys took two round trips after its notice. The notice already shows that the version had committed before the read
began, so the version is not recent. That holds only for an exclusive write: the notice of an add says nothing of the earlier adds.
A notice that arrives during the read does not count. Owners had also sent notices for another key with the same position, and no longer do.

| `whole-app --scale 0.015 --duration 30s`, about 160 changes | Commit to watcher | Normal links |
|---|---|---|
| Before | 0.89–0.92 / 3.5–5.5 | Not reported |
| **No validation** | 0.48–0.50 / 2.1–3.7 | 0.47–0.49 / 0.8–1.2 |

## Not solved: the tail of snapshots

`standard` with three snapshots of 8 records per booking, at scale 0.015 and one seed, takes 0.86 / 2.08, against a target of 0.9 / 1.8.
About 7% of the validations meet a write lock. One retry ends after 1.5 s, and two after 2.2 s, which is the p99. Orphans hardly occur in that tail.
Retrying only once a quorum reports the write, and half a round trip ahead, gave 0.86 / 2.20 with that seed.

## Not solved: a number with overlapping adds

[Shorter barriers](reading-busy-records.md) came later. `hot-record --guarded --scale 0.01 --duration 24s` answers all of its 100 bookings a second, but misses the p99 of 2 s. Its snapshots have the hot record and 7 others,
and their barriers defer the writers for up to 4 s of every 8.

| | Hot bookings | Their snapshots |
|---|---|---|
| **Unchanged** | 2.5–2.9 / 6.2–6.3 | 5.8–9.2 / timeout |
| Unsafe: no validation of the hot record, which does not count as busy; one seed | 5.4 / 10.7 | 19.4 / timeout |
| The same, and adds wait for earlier ones as appends do; one seed | 4.4 / 8.9 | 18.5 / timeout |
| Unsafe: no validation of the hot record, and a periodic barrier from the second retry; one seed | 2.7 / 6.0 | 6.3 / timeout |

The wrong guess was that the hot record's own validation alone causes the barriers. Probably the other 7 records change while the reader waits for the
pending adds: at this scale they are four times as busy as at full scale. In the second and third rows the readers then took barriers of their own, which [overlap](bugs/hot-record-snapshots-fail.md).
The first version of the rule for ledgers had that defect. A busy ledger now postpones the periodic barrier by one retry, and no more.

## Built and removed: shorter reads

4907d551 has this work, and the next commit removes it, because its mutations and two scenarios had not been run. It passed 200 random seeds.

| Seconds | Without | With |
|---|---|---|
| A ledger with quiet keys, p99, three seeds | 2.9–3.2 | 1.74–1.87 |
| Declines after a sell-out | 1.36 / 3.17, one seed | 0.81 / 1.75–2.40, three seeds |
| Snapshots of the guarded hot record, p99, one seed | 18.4, with timeouts | 14.6, with none |
| Its bookings, p99, one seed | 6.06 | 5.92 |
