# A handoff seals its shard with minutes of changes to copy

**Found by** an independent, model-run test of ownership and storage.

**How it showed.** With `--bandwidth-limit 512K`, 26 MB of records and writes of 200 kB a second, a node
needed a full copy. After the seal nothing committed for 120 to 389 s.

**Cause.** `SourceCopy.isCaughtUp` holds once there is a cursor, however many changes lie after it. A delta
sends every changed row in full, and the continuing owners pull it too although they have those rows.

**Fix.** A final delta that is incomplete after 2 s restarts at a recent cursor, so it moves little more than
the locks and registers. A comparison of digests then fetches the records that are missing, and a last probe
shows that one process served all of it. A resumption uses the same order. The continuing owners lack almost
nothing, so they become active without the backlog.

**Failed attempt.** Comparing first, and then repeating the delta, kept the commits going. But the new owner
had not become active after 600 s, because its source was by then an active owner whose changes outran the
delta.

**Cost.** One more comparison for each slow source; not measured. Background deltas still repeat every changed
row, and a handoff whose quorum needs a new owner, as from 1 owner to 3, waits for that owner's comparison.

**Test.** `RepairDelayScenarioTest.keepsCommittingWhileWipedOwnerIsRefilledOverSlowLinks` delivers the pages
of copies every 4 s. A limit on the simulated uplinks was no use here: it stopped the commits before the seal.
