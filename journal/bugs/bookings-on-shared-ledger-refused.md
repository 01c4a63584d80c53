# Bookings that appended to one shared ledger were refused

Found by an independent, model-run test of the commit protocol. **Fixed.** It was a regression of the fix of
[append-passes-provisional-add](append-passes-provisional-add.md), and was never released.

**Symptom.** Each transaction wrote a key of its own and appended to the same ledger. At 15 a second, with delays of 50
to 300 ms, 104 of 600 committed. The others were refused as `conflict`.

**Cause.** A false deadlock. An append waits until the earlier ones have reported their order in a confirmation, and
that fix had added a round before the report. The waits then counted as overdue, so the owners told the earlier attempts.
Each of those waited for another append too, and gave way, although its next confirmation would have ended the wait. Its
lock stayed until its recovery, which made more waits overdue. In the simulator 300 calls needed 2,980 attempts.

**Fix.** A wait for an earlier append counts towards a deadlock only after the attempt has completed two confirmations
that reported its order. The rules of the order itself are unchanged. The same 300 calls all commit, in 303 attempts.

**Cost.** A real cycle of waits through an append ends about two round trips later. Not measured.

**Test.** `ConcurrentAppendScenarioTest#bookingsOnSharedLedgersAllCommit`; 51 of 300 and 94 of 160 committed before the fix.
