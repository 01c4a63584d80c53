# A member's key stays unavailable after a revival

**Open.** Found by an independent, model-run test. Commit e081b48a has it too, in 3 of 3 runs.

**How it showed.** Members put 300 new keys through a gateway while one of three owners lost 20% of its incoming datagrams. The two others were killed, and `recover` succeeded.
One to four keys could then be neither read nor written, for as long as the test watched, up to 45 s. Their IDs resolve as committed. Without the loss, or with the full invite, it did not show.

**Cause.** Not diagnosed. The survivor may keep a delegate's lock that it cannot settle, or a committed lock without its value.

**Fix to try.** None yet. A restart and a second revival were not tried.

**Test.** None yet.
