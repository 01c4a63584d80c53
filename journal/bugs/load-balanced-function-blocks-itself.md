# Behind a load balancer, a function waits for its own locks

**Open.** Found by an independent, model-run test.

**How it showed.** nginx alternates between two gateways. A function of `QuorateHttpClient` reads a key with 5 additions a second, at a round trip of 300 ms. Every call is refused after 16 s. With one gateway it commits in 1.8 s.

**Cause.** The read locks at one gateway, and the `PUT` at the other waits for those locks. The queued writers then make it stale. The client counts that wait as the function's time, so each rerun holds longer.

**Fix to try.** Let a later attempt of an ID take over that ID's read locks.

**Test.** `LoadBalancedFunctionTest#commitDoesNotWaitForLocksOfItsOwnId` is expected to fail. It shows a commit that waits for its own ID's lock, and is skipped if the machine stalls for the whole hold.
