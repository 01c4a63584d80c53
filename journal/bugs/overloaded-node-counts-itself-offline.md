# An overloaded node counted itself as offline

**Fixed.** Found by a model-run reading of the code, and reproduced in the simulator.

**How it showed.** One of three nodes crashed while the others were overloaded. A survivor then reported that it was catching up on revocations, a state in which it ignores members.

**Cause.** An overloaded node keeps a peer whose query has timed out, because its own queue may have dropped the reply. Each exchange goes to the peer that has been silent the longest, so all went to the dead one.
After 50 s without a reply, `RevocationCatchUp` took that for an outage.

**Fix.** An overloaded node that has had no digest of revocations for 16 s pings other machines, as a node with siblings already did.

**Cost.** Up to five pings before an exchange, under those conditions.

**Test.** `RevocationScenarioTest#overloadedOwnersKeepServingMembersAfterCrashOfPeer`.
