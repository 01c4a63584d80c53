# A function through a gateway starves on a busy key (open)

A model-run tester's function read a deposit with 3 additions a second, at 60 ms of delay. Through `QuorateHttpClient`, 0 of 5 calls committed, each after 13 or 14 executions. Over UDP all 5 did.

A gateway's read takes no lock, and a stale read requests no barrier, so nothing pauses the writers between the read and the commit.
A fix has to keep the barrier of the function's ID at the gateway across two requests. It has not been tried.
