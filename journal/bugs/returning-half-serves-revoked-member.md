# Owners that return together served a revoked member

**Fixed.** Found by an independent, model-run test of [the catch-up](offline-node-accepts-revoked-member.md), on real processes.

**How it showed.** A quorum of one shard's owners is cut off for 65 s, and `revoke` succeeds on the rest. When the links heal, a member that reaches only the returning owners reads and commits for a short time.

**Cause.** `RevocationCatchUp` skipped its wait for a machine that has caught up if the network seemed small, which any cached route of at most 5 owners suggested. With 4 machines, 2 confirm a revocation and the other 2 complete a catch-up.
With 8, a shard that has shrunk during the outage gives the same result.

**Fix.** A node always waits for a pending source that has caught up. It skips the 5 s only if it has merged as many machines as its routing table and each of its routes show, and those are fewer than 7.
A majority of the known machines would not do, because a revocation needs only a quorum of one shard's owners.

**Cost.** After a restart of all nodes of a small network with one of them lost, members wait up to 5 s longer.

**Limit.** That of the catch-up: machines that hear no other for 5 s serve the member until they reach the rest.

**Tests.** `returningHalfOfSmallNetworkServesNoRevokedMember` and `healedOwnersServeNoRevokedMember` in `RevocationScenarioTest`.
