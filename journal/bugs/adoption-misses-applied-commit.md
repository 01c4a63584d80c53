# An adoption misses a staged commit that only replaced owners had applied

**Open.** It came with the [staged commit](../staged-commit.md).

**How it shows.** A client reports a commit, whose outcome reaches the owners of one record but no decision owner. Before any recovery runs, as while the decision shard is down,
that record changes again and all its owners are replaced. The stores are then adopted. The ID expires, the record keeps the write, and the other records never get theirs.
The comparison of the copies does not notice it.

**Cause.** After an adoption a later version proves no write, because it may be a rival's from a later copy. The only other evidence is `AppliedCommits`, which belongs to a node
and not to a shard, so a handoff does not pass it on.

**Fixes to try.** Give each entry its record's position, and copy the entries with the shard. Or keep the attempt's ID in the row until its decision shard has chosen the commit,
which adds a write to every staged commit.

**Tests.** `StagedRevivalScenarioTest#adoptionKeepsCommitThatOnlyReplacedOwnersHaveApplied` is expected to fail.
