# new-network-read-error

Found by an independent, model-run test of the client.

**Symptom.** A read in a new network of one node failed with "the owners are overloaded, or no quorum answered".

**Cause.** The founder does not answer until it has two co-owners, and only `status` said so.

**Fix.** An unavailable call adds that a new network needs three nodes, if the client's route has one owner
and the network is neither a single-node one nor revived.

**Tests.** `NewNetworkTest`.
