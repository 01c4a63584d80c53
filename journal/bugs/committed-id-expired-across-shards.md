# A committed ID was reported as expired after an import

Found by an independent, model-run test of the fixes to IDs and import.

**Symptom.** In a network of 7 shards, repeats of a committed request after an import were committed
or expired at random: 42 of 120 IDs were expired within 3 repeats.

**Cause.** Every record's owner applies the import watermark, and its `EXPIRED` vote ended the call
before the decision owners had answered. Retention has the same gap, because each shard raises its
watermarks at its own time.

**Fix.** An `EXPIRED` vote is handled like a refusal: the call seeks an aborted receipt (R9). If the
decision owners vote `EXPIRED` too, a snapshot of the receipt decides. If they do not answer, the result
is unknown. A read of the receipt alone would not do: its shard may not have the watermark yet, and
another call could then commit. In that case the call reports expired, and later calls report aborted.

**Cost.** An expired result takes a lock round and a snapshot more, except in the first call with a
bound ID. The time was not measured.

**Test.** `TransactionIdScenarioTest#committedIdIsNotExpiredByOwnersOfItsRecord`.
