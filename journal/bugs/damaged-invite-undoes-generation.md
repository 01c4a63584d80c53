# A damaged invite moved a store into another generation

Found by an independent, model-run test of the operator's tools.

**Symptom.** An adopted staging node was started with production's `--invite`, which it ignores. After one bit of its file `invite` had flipped, it
joined production with its adopted store, and production stopped the shard as a fork. An old node joined a restored network in the same way.

**Cause.** Only that file held the generation, and the configured invite replaced a damaged or missing one.

**Fix.** The store records its generation, which only an adoption changes, and the node refuses an invite of another one (`StoredGeneration`).
That also covers a file that was overwritten, and an adoption that was interrupted after it had written the invite; the command can now be repeated with the same number.
If the file is unusable and the store is corrupt or has no record yet, the node refuses every configured invite.

**Cost.** In that last case an operator has to write the file. A start with an unusable file opens the store twice.

**What is left.** A store that has not run since its upgrade believes an intact file.

**Tests.** `AdoptionTest`, from `adoptedStoreRefusesInviteOfOriginalGeneration` on.
