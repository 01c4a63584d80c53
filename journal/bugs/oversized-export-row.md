# An export could not send a row with megabytes of locks

Found in a review of the messages that are built from lists.

**Symptom.** In the simulator, with 2,000 undecided appends of 1 KiB installed on one record, an owner
built a page of 2,120,086 bytes. The transport dropped it, so the export waited until those locks had
ended. It has not been seen with real clients.

**Cause.** A page ended only between rows, and a row carries every lock that may commit below the pin. An
owner checks an append against the older locks alone, so appends that arrive youngest first can exceed
the 256 KiB of a value together.

**Fix.** An owner divides a page with more than 192 KiB of locks into parts by attempt ID, as it does for a delta
(`AttemptRange`). Each part repeats the records, so a lock that is applied between two parts arrives as its result.
An owner counts towards the majority only with its last part.

**Cost.** One round trip for each further part; not measured.

**Tests.** `MessageSizeScenarioTest.exportsRowWhoseLocksExceedLargestMessage` and
`exportsCommittedLocksOfEveryPartOfPage`.
