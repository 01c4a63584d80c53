# A gateway with a member's invite rejected old invites during a replacement

Found by an independent, model-run test of credentials.

**Symptom.** After step 2 of a replacement, such a gateway answered 401 to old members, whom the nodes
still served.

**Cause.** A member's invite omitted the previous authority's key, so that its client trusts no node of
the leaked secret. The gateway verified callers with the same invite.

**Fix.** The invite has the key (34 more bytes), and a member uses it only to verify callers, whom the
nodes verify again.

**Test.** `CredentialEndToEndTest.oldMemberIsCallerOfNewMemberUntilReplacementEnds`.
`CredentialExchangeTest.memberOfNewSecretTrustsNoNodeOfReplacedSecret` keeps the earlier rule.
