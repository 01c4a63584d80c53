# A node that started alone with a wrong clock never rejoined

Found by an independent, model-run test of credentials.

**Symptom.** A node started with its clock 60 days ahead, and had no link for 10 s. It never rejoined,
and told a valid member that its credential had expired.

**Cause.** After 3 s alone its clock counted as synchronized. It then rejected every node as expired,
and so got no other sample.

**Fix.** `CredentialGate` needs agreement on the time. Without it, a node accepts other nodes, and
neither answers nor serves a member that is invalid by its own time. The cost: such a member gets
`unavailable` in place of the reason, and such a node accepts an expired node until it has agreement.

**Test.** `CredentialExpiryScenarioTest.nodeThatStartsAloneWithWrongClockRejoinsAndStopsNobody`,
`nodeWithoutAgreementRejectsNoMemberByItsClock` and `nodeWithoutAgreementServesNoExpiredMember`.
