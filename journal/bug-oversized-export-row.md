# An export cannot send a row with megabytes of locks

Open. Found in a review of the messages that are built from lists.

**Symptom.** In the simulator, with 2,000 undecided appends of 1 KiB installed on one record, an owner
builds a page of 2,120,086 bytes. The transport drops it, so the export waits until those locks have
ended. If the record changes first, its pinned copy keeps them, and that export has to be repeated.
It has not been seen with real clients.

**Cause.** A page ends only between rows, and a row carries every lock that may commit below the pin. An
owner checks an append against the older locks alone, so appends that arrive youngest first can exceed
the 256 KiB of a value together.

**Not tried.** Pages that end among the locks of a row, as those of a delta do.

**Test.** `MessageSizeScenarioTest.exportsRowWhoseLocksExceedLargestMessage`, an expected failure.
