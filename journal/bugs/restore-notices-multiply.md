# The notices of two restores multiplied without end

**Fixed.** Found by an independent, model-run test on real processes. The fix of [restore-leaves-old-majority-serving](restore-leaves-old-majority-serving.md) had caused it.

**How it showed.** The first nodes of two restores of one network ran while the old nodes restarted. Seven old nodes then exchanged 5,000 to 14,000 datagrams/s in place of 300, also after both restores had stopped.
Each restarted node got a forwarded notice and resumed nothing, so restarting them one at a time did not abandon the restores.

**Cause.** A node remembered only its latest notice. One of the other generation was therefore always new, and was forwarded to all co-owners.

**Fix.** A node remembers the highest age for each of up to 1,024 generations, and so forwards each notice once.

**Test.** `RestoreNoticeScenarioTest#eachNodeForwardsNoticesOfTwoRestoresOnce`, with a mutation.
