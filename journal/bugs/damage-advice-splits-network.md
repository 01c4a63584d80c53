# The command in the damage warning cut the node off

Found by an independent, model-run test of recovery and restore.

**Symptom.** Of three owners one was down and one had a damaged page. The warning advised
`quorate recover --data-directory DIR`, which moved that node to a new generation, so the two running
owners no longer heard each other. The command's output then advised a revival, which gave two networks.

**Cause.** One command both adopts a copy and accepts the loss of damaged rows, and only the first needs
a new generation.

**Fix.** The warning names `--keep-generation`. That is also the default for a store that has lost
records and is no copy, so the command of earlier releases is safe too. The warning about a copied store
says when to add the option, and the output advises a revival only if `status` reaches every node.

**Cost.** None.

**Test.** `AdoptionTest.acceptingLossOfDamagedRowsKeepsGeneration`.
