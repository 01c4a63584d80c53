# A repeated import of an increment under a prefix deletes a later commit

**Open.** Found by an independent, model-run test.

**How it showed.** A key is created and deleted between a `--prefix` export and its increment. The target imports both and writes the key, which gets version 1 although the source had 2. Importing the increment again with `--overwrite-older` deletes it. Without a prefix the key gets version 3 and stays. e081b48a does the same.

**Cause.** A deletion has only its key's hash. `ImportSelection.isUnderPrefix` ignores it unless a live record has that key, so the first import stores no tombstone.

**Fix to try.** Apply a hashed deletion only to a record that precedes the increment's first import.

**Test.** `ImportExportTest#repeatedIncrementOfPrefixKeepsLaterCommit` is expected to fail.
