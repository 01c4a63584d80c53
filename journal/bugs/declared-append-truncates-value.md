# A declared append deleted the record's content

Found by an independent, model-run test of the commit protocol. No release had it.

**Symptom.** An append of 10 bytes to a ledger of 2,000 bytes committed, and left only those 10 bytes.

**Cause.** A first execution of the function ended in a put, which read-locks a large record without its
value. A stale read made the function run again under the same locks. It now appended to the declared
key, and the coordinator applied that to the omitted value.

**Fix.** An attempt that holds an updated record without its value is released, and the next one locks
the key anew (`TransactionCall.canReuseLocks`).

**Cost.** One more attempt in that case.

**Test.** `DeclaredWriteScenarioTest#rerunAppendsToValueThatEarlierPutDidNotRead`.
