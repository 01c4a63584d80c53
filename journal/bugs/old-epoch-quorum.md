# A client accepted the quorum of a replaced configuration

Found by an independent, model-run test of restored nodes.

**Symptom.** Two of seven owners were restored to the three-owner configuration and cut off from the
other nodes. A client that had committed version 2 read version 1 and booked it again, even if it
reached every node.

**Cause.** `QuorumTally` took a quorum of any epoch, and told configurations apart by epoch and size
alone. `BootstrapResolver` also replaced a route that did not answer with whatever a node returned,
an earlier epoch included.

**Fix.**

- A reply names its branch. `PeerContext.admitVoter` ignores it if it is older than the cached route or on
  another branch. Quorum calls, outcome proofs, lock checks and the backups' counts all use it.
- An owner does not answer a sender that knows a later epoch or is on another branch. Counting alone
  was not enough: a fork would still have decided the attempt, and one owner's outcome is believed.
- A cached route is replaced only by a later one, by the chosen chain's, or by the same configuration with
  other addresses. A node's confirmation of a route compares the branch too.

**Cost.** 5 bytes in each vote and 7 in each request, by the encoding. The first call after a shard has
resumed takes one more round trip. Replies that cross a handoff are requested again. Latency was not measured.
If a whole network is rolled back, clients that know a later epoch get no answer until they restart without
their `routes-*` file.

**Tests.** `ReplacedConfigurationScenarioTest`: `clientWithLaterRouteGetsNoAnswerFromFork`,
`clientThatReachesBothChainsWaitsForChosenOne` and `delayedRepliesOfEarlierEpochDoNotCount`.
