# The example's inbox kept a booking that a revival had lost

**Found by** an independent, model-run test. **Fixed.**

**How it showed.** The slot's shard was revived from a node that lacked a booking. The slot was free, and the lender's inbox, in another shard, still said "ada has booked".

**Cause.** `Notifications` ignored `reset`, because the shard's keys follow it. A key whose creation was lost does not follow. The Java sample in `docs/changes.md`
ignored resets and deletions too. A revival of the shard of an inbox or of `slot-key/` likewise left the notification, or the next cancellation's, missing.

**Fix.** After a `reset`, the steward scans all slots and all inboxes with polls that have no cursor, and corrects each notification and index record. It scans the inboxes without a cursor file too,
as after a restore. The cursor is stored only after complete scans.

**Cost.** Two scans of all keys after a revival, and one more on the first poll. While a shard is unavailable, such a poll throws, and the next one repeats it.

**Tests.** `rebuildsInboxAfterResetOrWithoutCursor` and `notifiesOfCancellationAfterResetThatLostSlotIndex` in `CommonsTest`. They write the state after a revival and inject the event, because `TestCluster` has no revival.
