# A member's ID stayed open when its delegate failed

Found by `simulate --profile lending-rights --scale 0.03 --duration 30s --warm-up 5s --seed 2` at a37714e0.

**Symptom.** A vanished member's ID had no receipt after 35 s. The trace shows its delegate killed 67 ms after it had read the request.
On 400 real nodes, 2 of 108,325 IDs settled late; those were not traced.

**Cause.** Only the delegate knew the member's ID until its last round locked that receipt. Its earlier rounds named its own ID alone.
The ID also stayed open if the delegate refused after its read round. A delegate that was suspended before that lock could commit
at any later time, because its monotonic clock, and so its start deadline, had stopped.

| Option | Verdict |
|---|---|
| Start the abort timer with the ticket request | Not built: each function that only reads would cost an abort |
| Read-lock the member's receipt in the first round, or store the ID in each lock | Not built: misses a delegate that fails or is suspended before it sends anything |
| The member notifies all decision owners | Chosen. It misses lost notices |
| The delegate's lock requests name the ID | Chosen for that case |

**Fix.** An owner that receives either message stores an abandoned register with attempt ID 0. Restarts and handoffs already restore the
timer of a row with a register, and the receipt deletes it. No lock can have that attempt ID, so the models are unchanged.
The notice repeats, or an upload of more than 15 s would lose its ID. A delegate's locks no longer postpone the abort, which could start 27 s after the request.

**What remains.** If every notice is lost and the delegate fails before it sends anything, no running node knows the ID. It is
aborted when it is resolved.

**Cost.** For each delegation, one datagram and one unsynced write at each decision owner.

**Test.** `DelegatedIdScenarioTest`; 17 of its 23 cases failed before the fix.
