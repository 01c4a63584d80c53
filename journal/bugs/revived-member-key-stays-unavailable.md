# A member's key stayed unavailable after a revival (fixed)

Found by an independent, model-run test.

**How it showed.** Members put 300 new keys through a gateway while one of three owners lost 20% of its incoming datagrams. The two others were killed, and `recover` succeeded.
One to four keys could then be neither read nor written, for as long as the test watched, up to 45 s. Without the loss, or with the full invite, it did not show.

**Cause.** The survivor had the read lock of a committed attempt, and not its write. An owner drops such a lock once it has been overdue for 5 s. But it asks for the recovery of a
member's lock of 20 s about every 1.5 s, and each answer restarted those 5 s.

**Fix.** A requested recovery counts as overdue. The lock still ends only if a quorum lacks the write.

**Test.** `AnnouncedCommitScenarioTest#revivalReportsNoCommitOfMemberWithoutItsWrites`, with a read lock and no delegate.
