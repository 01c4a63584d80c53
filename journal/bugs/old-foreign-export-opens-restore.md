# Another network's export of 0.1.0 opened a restored network

Found by an independent, model-run test of backups and imports.

**Symptom.** The import exited with 0 and opened the network. The right export then skipped the keys that both had.

**Cause.** An export of 0.1.0 names no network, and the check refused only one that named another.

**Fix.** While a shard is closed, an export must name this network.

**Cost.** A network's own export of 0.1.0 needs `--keep-closed` and `recover --open` to fill a shard that a revival created empty. The error says so.

**Test.** `RestoreTest#exportThatNamesNoNetworkNeitherFillsNorOpensRestoredNetwork`.
