# A client's own calls stalled its watch

Found by a model-run tester on three real nodes with 50 to 250 ms of delay. Three clients made 8 appends and 8 reads a second, and each watched the record.
The longest gap of each watch was 13 to 31 s at 2b443290, against 10 s in one run at 258b57d2. Watchers that made no calls improved from 8 s to 2 or 3 s.

A watch must not fall behind a version that its client has returned, so it discards each result that another call overtakes, until a barrier stops the writers.
Since 7fb7c4e5 the other readers of a ledger request no barrier, which probably explains the longer gaps. The scenario has gaps above 5 s, but none of 15 s.

**Fix.** Once a result has overtaken a watch, the client's snapshots, pages and commits of its keys return after the watch's next delivery.
They wait for at most 5 s, or half of their remaining timeout. No other client waits, as they did under the barrier.
The reads of a function and of another watch are not deferred, so the barrier remains after four retries.

Delivering the record that the overtaking read has returned was rejected on paper: a commit returns no record, and the watch may have further keys.

**Test.** `ReadProgressScenarioTest#watchAdvancesWhileItsClientAppendsAndReads`.
