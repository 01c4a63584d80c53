# A watch delivered an imported deletion 15 s late

Found by an independent, model-run test of the read protocol.

**Symptom.** An import deleted watched records under their hashed keys. The watches noticed at their next renewal.

**Cause.** Owners looked up subscriptions by the key's text, which a commit under the hashed key does not have.

**Fix.** They look them up by position, which both forms share.

**Cost.** One small list for each watched record. Not measured.

**Test.** `ReadProgressScenarioTest#watchDeliversDeletionUnderHashedKeyBeforeItsRenewal`.
