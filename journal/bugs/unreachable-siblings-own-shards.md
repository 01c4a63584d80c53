# Siblings that no client can reach become owners

Fixed. Found by an independent, model-run test on real nodes.

**Symptom.** Three machines admitted only UDP port 7000, and restarted with `--nodes 4`. Shards moved to the siblings, and 9 to 16 of 16 records
stayed unreadable.

**Cause.** Any peer could send a node's reachability probe, also one on the same machine, whose datagrams pass no firewall.

**Fix.** Neither the helper nor the prober is on the machine of the target. A network of one machine has no other prober, so the probe of a sibling
counts until the first answer from another machine.

**Second fix.** Another independent test started the founder with its siblings before the other machines. Its shard moved to a sibling, which stayed an owner for 40 to 75 s
after the growth. A shard that awaits its first three owners now stays with the founder, and a node tells its siblings of the first other machine.
In a `--single-node` network, a node that only siblings have reached drains after 8 s of failed probes.
With an eligibility delay below that, it can still be one of three owners for some seconds.

**Cost.** At that first answer, the node is ineligible until the next probe arrives.

**Tests.** `UnequalMachinesScenarioTest.probesOfSiblingsMakeNoNodeEligible` and `SiblingScenarioTest.unreachableSiblingsOfFounderGiveUpTheirShardsBeforeGrowth`.
