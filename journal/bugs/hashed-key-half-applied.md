# A transaction that named one record twice committed without that write

Found by an independent, model-run test of the commit protocol.

**Symptom.** `expect(hashKey(deposit), 2); add(deposit, 10); add(wallet, -10)` committed, and changed only the wallet.

**Cause.** The client compared keys as strings, so the attempt had two changes for one record. An
owner keeps one lock for each record and attempt, and the second change overwrote the first.

**Fix.** A request or a function that has both a key and its hashed key throws
`IllegalArgumentException` (`Limits.checkDistinctRecords`). Owners also refuse a vote that contradicts
the change of its attempt's lock.

Merging the two names was rejected: a function may lock the hashed key before it names the text, and a
value must be stored under its text.

**Cost.** `expect(hash)` or `get(hash)` beside `put(key)` used to work, and now needs the key's text in both places.

**Tests.** `RequestLimitsTest`: `rejectsRequestWithBothNamesOfOneRecord` and `rejectsFunctionWithBothNamesOfOneRecord`.
