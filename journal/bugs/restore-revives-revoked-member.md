# restore-revives-revoked-member

Found by an independent, model-run test of members.

**Symptom.** A backup from before a revocation was restored, and a later export was imported. The revoked member committed again,
and `recover` had said that nothing was lost.

**Cause.** Revocations are no records, so only the nodes' stores had them.

**Fix.** An export merges the revocations of a majority of one shard's owners. An import delivers those that its own full invite has signed,
before any record, as `revoke` does. A revocation has a cutoff, so applying it again ends no later credential.

**What no copy knows.** A revocation after both the backup and the last export leaves the same stores and files as no revocation.
`recover` therefore prints the time from which to repeat them.

| Time to print | Verdict |
|---|---|
| The modification time of the store | A plain `cp` resets it. |
| The store's last write | Too late for a node that was cut off before the backup. |
| The latest stored revocation, less the 60 s of propagation | Chosen. It is on the issuer's clock, like the operator's log. |

**Tests.** `CredentialEndToEndTest.importIntoRestoredNetworkRevokesMembersAgain` and `importRefusesWrongSignatureOfOwnExportAndIgnoresOtherNetworks`.
