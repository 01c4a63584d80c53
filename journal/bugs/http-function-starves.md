# A function through a gateway starves on a busy key (open)

A model-run tester's function read a deposit with 3 additions a second, at 60 ms of delay. Through `QuorateHttpClient`, 0 of 5 calls committed, each after 13 or 14 executions. Over UDP all 5 did.

A gateway's read takes no lock, and a stale read requests no barrier, so nothing pauses the writers between the read and the commit.
A fix has to keep the barrier of the function's ID at the gateway across two requests. It has not been tried.

A watch through a gateway also delivered nothing for 40 s while its own client appended to the key 4 times a second, at 100 ms of delay. At 2 a second its longest gap was 8.4 s.
Commits wait at most 3 s for the watch's read, which probably takes longer on so busy a key. No test covers that.
