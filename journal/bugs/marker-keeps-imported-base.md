# A marker keeps the record of a base that is imported after its increment

**Open.** Found by an independent, model-run test on real processes.

**How it shows.** An increment under a prefix is imported, then its base, and then the increment again, each with `--overwrite-older`. The records that the increment deletes stay, and are named as skipped.

**Cause.** The first import leaves a [marker](prefix-increment-drops-deletion-version.md), which keeps the deletion from replacing a later commit. The base's record looks like such a commit.

**To avoid it,** import the base first, or repeat the increment with `--overwrite`.

**Fix to try.** An import that writes a record below a marked deletion of its own network retires that marker. A marker's key includes the deletion's version, so that needs a scan.

**Failed attempt.** fffd37f1 gave a record that was imported after a marker a second marker, with its version and value. That fixed this case. An independent, model-run test then showed that exports passed
the second marker on, so that an import deleted another network's later commit with that version and value. Its scan also failed in closed shards. It was reverted. Left to try: the importing network's name in that marker.

**Test.** `ImportExportTest#incrementDeletesRecordOfBaseThatWasImportedAfterIt` is expected to fail.
