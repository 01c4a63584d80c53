# A lock break can take more than 10 s

Open. A vanished client's ID has no quorum, three of a record's owners are down, and links have 300 ms of delay and 5% loss. The record is blocked for up to 11 s, not 10.

[The measurements](../lock-breaks.md#time-until-a-break) include a fix that failed another test. No test shows it.
