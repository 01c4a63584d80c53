# In the example, a refund overwrote another member's record

**Found by** an independent, model-run test. **Fixed.**

**How it showed.** Ada put Ben's name into her own `member/ada`. The steward's refund then overwrote `member/ben`, and went to Ben's balance.

**Cause.** Code with the full invite built its keys from a value that a member can write.

**Rejected.** Taking the name from the key. An unparsable record, or a ledger page that the member has filled to 256 KiB, would still refuse the return and its damage fee.

**Fix.** The steward's transactions neither read nor append to the member's own lists. `member/NAME` and the ledger are read-only for the member.
The phone keeps its index in `booking/NAME/~/`, which the steward only deletes from, and its debits in `spending/NAME/`.

**Cost.** A member's changes of balance are in two lists. A booking writes one more record, and reads one less. Not measured.

**Test.** `CommonsTest.returnIgnoresRecordsOfModifiedApp`.
