# A snapshot was wrong if the reader's clocks ran slowly

Found by a review of the guarantees, which admitted the assumption.

**Symptom.** A debit committed, and then a credit. A reader whose clocks had stood still for a second returned the
credit alone.

**Cause.** A snapshot skipped its validation if the owners had had each version for twice as long as the read had taken.
That compares two clocks' rates, against rule R1.

**Fix.** Snapshots use no ages. A version is old only if the reader itself saw it committed before the round began.
The early restarts, which served the same shortcut, are gone too.

**Cost.** A snapshot of several existing records takes two round trips in place of one. One record still takes one.

**Test.** `ReadOrderScenarioTest#snapshotKeepsCommitOrderWhileReadersClocksStandStill`.
