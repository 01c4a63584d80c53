# In the example, a member avoided a damage fee by deleting her slot

**Found by** an independent, model-run test. **Fixed.**

**How it showed.** Ada deleted her slot after the handover, so the steward's return was declined. She put the slot again, and a cancellation refunded the whole deposit.

**Cause.** `Commons.endBooking` took the slot, which the member controls, as the proof of a booking.

**Fix.** The held deposit, which no member can lower, suffices to end a booking. The slot is deleted only if it is still that member's.

**Cost.** None.

**Test.** `CommonsTest.chargesDamageFeeAfterMemberHasDeletedSlot`.
