# Bookings are refused after the nodes of a regional failure return

Open. In [simulated kills of 30% of 50 nodes](../failure-containment.md) that are 40% busy, 1 to 9% of the bookings from 10 to 30 s after the restart were refused, most as overloaded.
With a slowdown of 4 in place of 10, none was.

Lock requests and votes double just before. The untested guess is the aborts of the IDs that accumulated at the lost shards:
their timers all end 8 s after their report, and the wait of such jobs limits admission. No test shows it.
