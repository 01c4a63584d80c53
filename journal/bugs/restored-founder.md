# A founder restored to its image from `init` served an empty store

Found by an independent, model-run test of ownership and storage.

**Symptom.** In a network from `init --single-node`, the restored founder answered new clients within
60 ms of its start. They read committed records as absent, and their bookings were acknowledged and lost.

**Cause.** `RoleResumer` skipped the wait for probes at the first start of a new network. An image from
before that start looks the same.

**Fix.** Every role that would serve waits at least 3.5 s. That also removes a second shortcut, for a
large configuration whose owners had all answered. Successors now probe the former owners that are still owners too,
because idle heartbeats can be 14 s apart.

**Cost.** A new single-node network serves after 3.5 s, and so does a large shard after a power cut. One shard
sends up to 6 more probes each 1.5 s.

**Test.** `ReplacedConfigurationScenarioTest.founderRestoredToImageBeforeFirstStartWaitsForProbe`.
