# A member could not read or watch a busy key

Found by an independent, model-run test of members' clients. **Fixed.**

**Symptom.** A member watched a counter with 15 to 25 `add`s a second, at delays of 50 to 300 ms. After 2 or 3
snapshots the watch stayed `CONNECTED` and delivered nothing for up to 97 s. Its single reads timed out.

**Cause.** Every read of such a key needs a barrier of about 4 s. A member's quota was 5 s, and then 1 s in every 10 s.

**Fix.** Beyond its quota, a member gets a barrier in the *shared interval*: the first half of each period of 8.192 s of
the network time, which the readers of a busy key already use. It covers only keys that have a pending lock.

**Cost.** A member with `read` can now delay the writers of a key that is being written for half of the time, by up to
4 s each, as an honest reader with the full invite does. The interval is the same for all subjects. A quiet key keeps the
earlier limit. In the simulator, consecutive reads at 8 to 25 `add`s a second took up to 9 s each.

| Rejected on paper | Why |
|---|---|
| A quota of half of the time | Two subjects could block a key without pause, and one could delay every write of a quiet key. |
| No validation for a single key | It [gave wrong answers](snapshot-real-time-cycle.md). |

**Tests.** `MemberReadProgressScenarioTest`. Its watch and its snapshots starved before the fix.
