# A fork keeps serving beside a revived network

Open, with no test. Found in the simulator, by a variant of `RandomMachineScenarioTest` that runs `recover --keep` after each rollback of the founder.

**Symptom.** The founder returns to a snapshot from its time as the only node, with a new sibling and cut off. An operator ends the conflict, which revives the shards.
The same rollback then happens again. Over 6 minutes after that partition has healed, the sibling is still the active sole owner of shard `0` in epoch 5,
and the network's shard `000` waits for a handoff. A new client that knows only the sibling reads 1 of 16 committed keys as absent.

Seed 11 shows it. Seed 30 does not settle either, and was not examined. In seed 4 a plan of `--keep` gets `HAS_QUORUM`, and seed 43 fails too. The other 110 of seeds 1 to 114 pass.

**Cause.** Not diagnosed. The sibling gave right routes for the other keys, so it knew of the revival.
