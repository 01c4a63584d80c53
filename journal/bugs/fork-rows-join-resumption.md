# A resumption merged the records of a fork into the chosen chain

Found in the simulator, by random variants of [a related outage](fork-of-majority-stops-shard.md).

**Symptom.** After the chosen chain resumed, clients read the fork's value of a key in place of the chosen commit, in 4 of 24 runs.

**Cause.** The chosen configuration named an owner that had joined the fork since. Only a role of the fork with the same epoch kept it from taking the chosen role.
With another epoch it held both, and its co-owners merged its rows when they resumed. The fork's higher versions won.

**Fix.** A node creates no role while it has a role or a pointer of a known fork in that shard. Deleting the fork marks its rows, which are then withheld from merges.

**Cost.** Such an owner joins only after its rows are set aside. Not measured.

**Test.** `MajorityForkScenarioTest.keepsChosenCommitAndSetsForkAside`, and its mutation.
