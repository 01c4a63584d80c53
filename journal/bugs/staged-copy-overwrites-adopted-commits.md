# Leftover rows replaced commits after an adoption

Found by a model-run tester on real processes. Three owners came from a backup. Two other nodes had died while staging a later copy, and were adopted as they were.
Once they became owners, their higher versions replaced commits of the adopted network, for 2 and 5 of 60 keys.

Deleting rows without a role at the adoption would be simplest, but a revival may need a former owner's copy. An adopted store therefore marks all its rows, and empties a shard
before its first copy, unless a resumption or a revival has merged them. `AdoptionScenarioTest#rowsWithoutRoleOverwriteNoCommit` failed before that.
