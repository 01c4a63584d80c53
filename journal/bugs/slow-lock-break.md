# A lock break took more than 10 s

**Fixed** by 3fe03025. Found by [measurements in the simulator](../lock-breaks.md#time-until-a-break).

**How it showed.** A vanished client's ID had no quorum, three of a record's owners were down, and links had 300 ms of delay and 5% loss. The record was blocked for up to 11 s, not 10.

**Cause.** A break probed two shards in turn, and sent each request once. With three owners down, every lost message delayed the quorum.

**Fix.** The probes run together, and probes and ballots are sent twice. The same runs then took at most 9.5 s. On real nodes the locks were broken within 8.1 s, but 52 of 180 waiting puts took over 10 s to commit; puts of unlocked keys took up to 8.6 s there.

**Second fix.** One of 20 seeds still took 10.9 s, because a ballot's retransmissions were sent once, and several in a row were lost. They are now sent twice too. 40 seeds then took 6.5 to 8.0 s.

**Test.** `LostShardScenarioTest#freesRecordsWithinTenSecondsOnLossyLinksWithThreeOwnersDown`.
