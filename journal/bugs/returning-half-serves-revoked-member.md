# Owners that return together serve a revoked member

**Open.** Found by an independent, model-run test of [the catch-up](offline-node-accepts-revoked-member.md), on real processes.

**How it shows.** A quorum of one shard's owners is cut off for 65 s, and `revoke` succeeds on the rest. When the links heal, a member that reaches only the returning owners reads and commits for a short time.

**Cause.** `RevocationCatchUp` skips its wait for a machine that has caught up if the network seems small, which any cached route of at most 5 owners suggests. With 4 machines, 2 confirm a revocation and the other 2 complete a catch-up.
With 8, a shard that has shrunk during the outage gives the same result.

**Fix to try.** Always wait for a pending source that has caught up, and skip the 5 s only if the merged machines are a majority of all known ones.

**Test.** `RevocationScenarioTest#returningHalfOfSmallNetworkServesNoRevokedMember` is expected to fail. It has the case of 4 machines.
