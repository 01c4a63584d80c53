# Leftover rows in a copy of an adopted store (ruled out)

A lead from an independent, model-run test of revivals, by reading.

**Suspicion.** A copy of an adopted store no longer counts as adopted. With an old role in it, `CopyManager.discardAdoptedRows` would take its rows for merged,
and [rows of the abandoned history](staged-copy-overwrites-adopted-commits.md) would replace later commits.

**Result.** In the simulator, a former owner with such a row was adopted, copied, and chosen as an owner again. It had either crashed or handed off its role, and started 0 to 60 s after another owner's failure.
In all 24 runs it had deleted the old role before the first request for a copy, and so emptied the shard. The resumption of an adoption takes an epoch, so such a role is at least two behind.

**Test.** `AdoptionScenarioTest#rowsOfCopyOfAdoptedStoreOverwriteNoCommit`.
