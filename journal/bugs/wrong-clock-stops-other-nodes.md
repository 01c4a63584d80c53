# One node's wrong clock stopped the other nodes

Found by an independent, model-run test of credentials.

**Symptom.** During a replacement, a node restarted with the new invite, its clock 60 days ahead, and no
link for 10 s. When the link returned, both other nodes exited because their 30-day credentials had
expired.

**Cause.** A node took any rejection from a node with a newer secret as final, and the sender had only
its own clock.

**Fix.** A node sends `EXPIRED` only with a majority's agreement on the time, and the receiver stops
only if its own time is past the expiry too.

**Test.** `CredentialExpiryScenarioTest.nodeThatStartsAloneWithWrongClockRejoinsAndStopsNobody`, with
secret number 1.
