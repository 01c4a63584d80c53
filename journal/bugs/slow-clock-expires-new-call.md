# A new call was expired because of a slow local clock

Found by an independent, model-run test of the commit protocol.

**Symptom.** A client's clock was behind by more than the retention period, and its link was down for its first 6 s. `quorate put` exited
with expired.

**Cause.** The call had dated its own ID by the local clock, and checked it [only against an import](new-call-expired-after-slow-start.md).

**Fix.** The first call under such a bound ID is also refused as `unavailable`, before any lock request, if the ID is below the ID floor.
The retry's ID has the network time.

**Cost.** The floor is half a retention period above the watermark, so an ID that was created offline more than half a period before its first
call is refused too. A portable ID is still expired, because another client may have used it.

**Test.** `ImportExpiryScenarioTest#firstCallIsRefusedIfSlowLocalClockDatedItsIdBelowRetention`.
