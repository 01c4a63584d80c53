# corrupt-store-adoption-isolates-node

**Found by** an independent, model-run test of the fixes to adoption.

**How it showed.** `recover --data-directory` with no generation, on one corrupt store of three, gave the node a random
generation. It never rejoined.

**Cause.** The path for a corrupt store wrote the invite before the check that [requires a
generation](shared-generation.md).

**Fix.** That path requires one too, and changes nothing without it.

**Cost.** The corrupt store of a single-node network needs the option as well.

**Test.** `AdoptionTest.corruptStoreNeedsGeneration`.
