# A request for 4,096 routes built a reply above the largest message

**Found by** a review of the messages that are built from lists. Quorate's clients ask for 64 routes at most.

**How it showed.** With 32 resumptions in each route, the reply had 2,621,464 bytes, which the transport drops.

**Cause.** All known routes went into one reply.

**Fix.** A reply holds at most 64 of them. A request could already have several replies.

**Test.** `RouteServiceTest.dividesRoutesThatExceedLargestMessage`.
