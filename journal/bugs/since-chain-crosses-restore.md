# since-chain-crosses-restore

Found by an independent, model-run test of the operator's tools.

**Symptom.** A network was restored with `--keep-generation`, and its chain of `export --since` went on.
The imported chain had half of a transfer that the restore had rolled back.

**Cause.** An export named its history only by the network's ID and generation.

**Fix.** Each pin reply names the shard's latest adoption or revival, by its network time. An export
records these names, and `--since` refuses one that lacks a name that a shard reports now. Names are
compared only for equality. They follow the generation in the `network` field, so the file format and
`ExportSummary` keep their fields. An export of an earlier release has no names, which is right: those
releases listed no adoption or revival in a route.

**A failed attempt** compared the time of the restore with the export's timestamp. It missed a restore
after which the clocks were behind, or that ended within the lead of that timestamp (at most 4 s).

**Cost.** An adoption that lost nothing also ends the chain. So does the first handoff after an adoption,
for an export that was made before that handoff.

A route lists an adoption [whichever owner proposes it](since-chain-crosses-adoption.md).

**Tests.** `ExportChainScenarioTest`.
