# time-after-freeze

**Found by** an independent, model-run test of the clients.

**How it showed.** After a freeze of 18 s with reads in flight, a client's network time was 9 s behind.

**Cause.** A sample adds half of the round trip to the sender's clock. A reply that waited in the socket during a
freeze has the whole freeze in its round trip, all of it on the way back.

**Fix.** A reply with a round trip above 5 s is no sample: in an owner's reply, in a route reply, and between
nodes. A request for the time goes on until a faster reply arrives. A shorter freeze leaves an error below 2.5 s,
which is within the 5 s that the nodes' clocks may differ.

**Cost.** A client whose round trips all exceed 5 s learns no network time.

**Test.** `NetworkTimeScenarioTest.ignoresReplyThatArrivesDuringFreeze`, with a mutation.
