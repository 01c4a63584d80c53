# An earlier release opened an upgraded store

**Fixed.** Found by an independent, model-run test of the operator's tools.

**How it showed.** Commit e081b48a opened a store that this release had written, against the docs. After an adoption by it, the next upgrade refused to start, and advised the invite of the original network.

**Cause.** The store had gained entries, such as its generation, that e081b48a does not update, and its format version was still 4.

**Fix.** The version is 5. The first start of an earlier store only writes that number.

**Cost.** No downgrade is possible, as the docs already said.

**Tests.** `SqliteStorageTest#raisesEarlierFormatVersionWhenItOpens`, and `StoreFixtureTest` for the store of e081b48a.
