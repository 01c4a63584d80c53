# Two increments in one import lost the first one's deletions

Found by an independent, model-run test of backups and imports.

**Symptom.** `cat hold-changes item-changes | quorate import --overwrite-older` exited with 0 and kept a deleted `hold/ada`. After a full export, an increment of a prefix also hid the full export's keys outside it.

**Cause.** The command selected the last line of each key, and only then dropped that line if its export's prefix did not cover the key.

**Fix.** `ImportSelection` drops the deletions outside their own export's prefix first. It looks for a deleted key's text in the input as well as in the store,
because an earlier export of the same input may create the key.

Lines outside any export now count as another network's also when the file has this network's own export. They had been exempt from the check for foreign outcomes.

**Cost.** See [the Java import](java-import-deletes-outside-prefix.md), which has the same fix and tests.
