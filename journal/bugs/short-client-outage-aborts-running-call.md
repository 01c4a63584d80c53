# short-client-outage-aborts-running-call

**Found by** an independent, model-run test of the commit protocol.

**How it showed.** One of three nodes missed a client's messages, and the client then lost its network for a few seconds. In four runs on real nodes,
14, 5, 8 and 16 of 100 long functions were refused as `ABORTED`, although no ID had been quiet for the documented 15 s.

**Cause.** The other owners [refused the cut-off owner's abort](one-cut-off-owner-aborts-running-call.md) for only 8 s after the call's latest message.
A call renews its ID every 6 s, so a renewal that came over 2 s late could lose.

**Fix.** They refuse it for 14 s. The last second of the 15 is left for owners that received the same message at different times.

**Cost.** Each owner that refuses has its own timer, which expires 1 s after its refusals end. If all of them fail in that second, the abort comes up to 6 s later than before.
That figure is from the constants.

**Test.** `IdRenewalScenarioTest.commitsAlthoughOneOwnerIsCutOffAndClientHasOutage`, whose case of 25 s fails without the fix.
