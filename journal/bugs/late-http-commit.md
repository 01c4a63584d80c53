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

**No deadline.** A `PUT` that a proxy has held for a minute has the same bytes as one that is sent a minute later. Both may be refused, and the ID dates them, since it precedes its request.
Without `deadline_ms`, a gateway therefore only resolves an ID that is over 25 s old (`RequestWithoutDeadlineTest`, `GatewayFaultTest#delayedRequestWithoutDeadlineDoesNotCommit`).
A program that keeps an unused ID for longer gets 409 `aborted`, and needs a new ID or a deadline. One whose UUID library has a clock that is over 25 s slow gets that for every ID.
A required `deadline_ms` would have broken every such program.
A reading then found that an ID of 24 s still got its whole `timeout_ms`. The age of 25 s is now the deadline of such a request, so it also ends the timeout
(`GatewayFaultTest#ageOfIdShortensTimeoutOfRequestWithoutDeadline`). A longer timeout needs a `deadline_ms`.

**Left.** `POST /v1/transactions` has no ID, and so no date. An ID from a UUID library with a fast clock also stays usable for longer, by that clock's error.
The gateway sees the same bytes for a delayed `POST` and a new one, so it can only refuse all of them. That was built, as a required `deadline_ms`: the recorded requests of
release 0.3.0 then fail (`RecordedExchangesTest`), as would every program that uses the endpoint. Such a caller has no ID whose outcome the commit could contradict, and the supplied clients never use it.
`GatewayFaultTest#delayedRequestWithoutIdDoesNotCommit` is expected to fail.

**Failed attempt.** The first fix missed a `PUT` after a locked read, which kept that read's timeout and committed 2 s late in a second model-run test. The `PUT` now shortens it.

**Not built.** The gateway could drop a request whose caller has already closed the connection. That misses a request that a proxy holds on an open connection, and refuses a caller that only half-closes it.
A redirect to a dated URL would date a `POST`, but fails every caller that follows no redirect, such as plain `curl`.
