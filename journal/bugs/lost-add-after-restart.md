# A committed add was lost when a majority restarted

Found by an independent, model-run test of the commit protocol.

**Symptom.** On a stock of 10, a queued add of -5 and an add of 100 both committed, and the stock was 110.

**Cause.** The second add passed the first one's reservation. A majority then restarted and resumed
its epoch, and merged the first add's voted lock from the surviving owner. The merge turned the
reservation into a lock and kept its grant. The first add committed below the second, and the owners
dropped it as already included.

**Fix.** Reservations are [no longer locks](../queue-admission.md), so there is no grant to keep.

Provisional locks had the same mistake: a merge in a resumption confirmed one, and kept a grant that
readers had passed. Such a merge now clears the grant, and the owner votes anew.

**Cost.** One more confirmation round for an update that a resumption interrupts. Not measured.

**Tests.** `LockGrantScenarioTest`: `queuedUpdateCommitsAboveLaterUpdateAfterResumption` and
`mergedConfirmationCommitsAboveReadThatPassedProvisionalLock`.
