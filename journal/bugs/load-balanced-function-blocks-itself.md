# Behind a load balancer, a function waits for its own locks

**Fixed.** Found by an independent, model-run test.

**How it showed.** nginx alternates between two gateways. A function of `QuorateHttpClient` reads a key with 5 additions a second, at a round trip of 300 ms. Every call is refused after 16 s. With one gateway it commits in 1.8 s.

**Cause.** The read locks at one gateway, and the `PUT` at the other waits for those locks. The queued writers then make it stale. The client counts that wait as the function's time, so each rerun holds longer.

**Fix.** A locked read names its gateway in `lock_holder`. While the locks last, both clients send that name with the function's next request. Any other gateway answers 421
at once, and the client repeats the request until the load balancer picks the holder. If the holder has died, the client drops the name when its hold ends.

**Rejected.** A later attempt of the ID could take over the locks at the owners. That changes the lock protocol for a matter of progress alone.

**Cost.** One round trip for each wrong gateway, during which rivals wait: on average one less than there are gateways. A hold that runs out makes the next one longer.

**Tests.** `LoadBalancedFunctionTest`, `HttpProgressTest#sendsLockedCommitToItsLockHolderBehindLoadBalancer` and `progress.test.ts`.
