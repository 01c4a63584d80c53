# The command in the damage warning cut the node off

Found by an independent, model-run test of recovery and restore.

**Symptom.** Of three owners one was down and one had a damaged page. The warning advised
`quorate recover --data-directory DIR`, which moved that node to a new generation, so the two running
owners no longer heard each other. The command's output then advised a revival, which gave two networks.

**Cause.** One command both adopts a copy and accepts the loss of damaged rows, and only the first needs
a new generation.

**Fix.** The warning advises a revival, which keeps the generation. A first fix named `--keep-generation`, which
[lost commits in another way](adoption-yields-to-returning-node.md).

**Cost.** The revival raises every version of the shard.

**Test.** `AdoptionTest.damagedStoreAdvisesRevival`.
