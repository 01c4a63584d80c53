# Retries of committed IDs stopped every watch of a client

Found by independent, model-run tests of the clients and of their histories.

**Symptom.** At 60 retries a second, a gateway's watch of another key stayed `connected` and delivered nothing.

**Cause.** A watch must not fall below its client's commits. A retry does not know the keys of the earlier commit, so it
made every read in progress repeat, and one always returned during the next read.

**Fix.** An outcome carries the receipt's commit timestamp, and a watch repeats only a read below it. The client's own
commits use their timestamp in the same way.

**Cost.** 9 bytes in an outcome that has a receipt.

**Test.** `ReadProgressScenarioTest#watchDeliversWhileClientRepeatsCommittedId`.
