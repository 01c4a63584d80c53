# watch-opened-offline

**Found by** an independent, model-run test of the clients.

**How it showed.** A watch that a new client opened in an outage of 5 minutes stayed disconnected for 2 minutes after it.

**Cause.** A disconnected watch retries after half of the outage so far, and relies on its renewals to notice the end.
With no route, there was no owner to renew at.

**Fix.** A renewal with no route for a key makes the attempt that the retry would.

**Cost.** Such a watch asks for routes every 20 s while it is offline.

**Test.** `WatchScenarioTest.connectsSoonAfterOutageInWhichItWasOpened`.
