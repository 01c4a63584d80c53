# `quorate changes` appended a key to a cut-off line

**Found by** an independent, model-run test. **Fixed** on Linux.

**How it showed.** After a full disk, `changes >> FILE` continued the line that the failed write had left. No key was lost in two runs, but the repeated page's first key is, if its line was the torn one.

**Cause.** The command assumed that its output ends with a line break.

**Fix.** If standard output is a readable, regular file that does not, the command first prints one.

**Cost.** The cut-off line stays, and readers must skip it.

**Test.** `ChangesCommandTest.startsNewLineAfterTornOutput`.
