# `recover` gave wrong advice on a closed adoption

**Fixed.** Found by an independent, model-run test of an adoption of [copies from different times](live-backup-half-applies.md).

**How it showed.** `recover --open` asked for consent and named only the records that an empty shard has not imported. It then served half applied transactions.
Plain `recover` said "nothing to revive" and exited with 0, while every shard was closed.

**Cause.** Both texts preceded the comparison of an adoption, which added a reason for a shard with a quorum to be closed.

**Fix.** The prompt names the half applied transactions. Plain `recover` says that the shards await the comparison, names `--open`, and exits with 1.
It also says so after a revival, and names a shard that awaits an import; those exit with 0.

**An import opened them too,** without that warning, if its full export had no record. It now opens only the shards that await an import and no comparison.

**Tests.** `ClosedAdoptionCommandsTest`, with two mutations.
