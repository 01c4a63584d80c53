# A snapshot was wrong if the reader's clocks ran slowly

Found by a review of the guarantees, which admitted the assumption.

**Symptom.** A debit committed, and then a credit. A reader whose clocks had stood still for a second returned the
credit alone.

**Cause.** A snapshot skipped its validation if the owners had had each version for twice as long as the read had taken.
That compares two clocks' rates, against rule R1.

**Fix.** Snapshots use no ages. A version is old only if the reader itself saw it committed before the round began.
The early restarts, which served the same shortcut, are gone too.

Locking reads had the same shortcut: a function of an abandoned attempt could see the credit alone. Every version that a
call has not read before now needs the lock check, and owners keep no ages.

**Cost.** A snapshot of several existing records takes two round trips in place of one. One record still takes one.
A function that reads several existing records commits in three round trips in place of two.

**Tests.** `ReadOrderScenarioTest#snapshotKeepsCommitOrderWhileReadersClocksStandStill` and
`LockingReadScenarioTest#functionOfAttemptThatWasAbandonedUnnoticedMissesNoEarlierWrite`.
