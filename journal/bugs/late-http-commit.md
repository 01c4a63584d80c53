# A delayed request could commit long after its call had ended

**Found by** a model-run tester, who paused a gateway; see [the first fix](http-client-failover.md). Two remaining cases were reproduced in tests with a real gateway.

**How it showed.** A new client whose clock was 10 minutes fast reported `unknown`, and its held request committed afterwards. A request with 3 s left until its `deadline_ms`
waited for the nodes, and committed 3 s after that deadline.

**Cause.** A client computed its first deadline by its own clock. The gateway checked the deadline once, and then ran for the whole `timeout_ms`.

**Fix.** A client that has had no answer yet reads `/v1/time` before its first commit. The deadline also ends the gateway's timeout.
An answer reports the clock at its end, or a slow one would shorten the next timeout.

**Cost.** One round trip, for a client whose first request is a commit.

**Test.** `GatewayFaultTest#deadlineFollowsClockOfGateway` and `#deadlineShortensTimeoutOfGateway`, and `contract.test.ts`.

**Different clocks.** A deadline was late by as much as its gateway's clock was behind that of the gateway that answered last. Each gateway now limits its
clock to within 1 s of the network time, for the header and for the check (`DeadlineClockTest`). Two gateways then differ by 2 s and the error of their samples.
An offset for each URL was rejected, because a load balancer hides several gateways behind one. The network time alone would be less exact than a correct wall clock.

**Left.** A gateway cannot date a request without `deadline_ms`. One that a proxy has held for a minute has the same bytes as a retry that is sent a minute later,
which must commit. The supplied clients always send a deadline. `GatewayFaultTest#delayedRequestWithoutDeadlineDoesNotCommit` is expected to fail.

**Failed attempt.** The first fix missed a `PUT` after a locked read, which kept that read's timeout and committed 2 s late in a second model-run test. The `PUT` now shortens it.
