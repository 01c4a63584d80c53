# A restored network aborted a member's committed ID

Found by an independent, model-run test of the recovery tools.

**Symptom.** Before the import, the full invite resolved a member's ID as aborted, or the owners of an adopted backup aborted it unprompted. The import restored the payment, the member was told to retry, and it paid twice.

**Cause.** A new generation expires IDs by their tag. A member's tag hashes its subject, which an administrator and a timer do not know, so they took every member's ID for one of this generation.

**Fix.**

- After an adoption, nobody locks the receipt of a member's ID that is dated before its shard's resumption. The route already had that time, and a revival has the same rule.
- A restore does the same with the time of its export. While it awaits its import, only the member can abort a later ID. The import's watermark then expires that.
- An ID can still be aborted if the original network has run on after the adoption, or if it is another network's. Its member knows that by the tag, and reports it as expired.
  So does an administrator once the ID is below an import's watermark.

The first attempt stopped only the administrator. Its abandoned attempt started the owners' timer, which aborted the ID 15 s later.

**Cost.** A member's ID from between the start of the adopted nodes and the resumption is expired too. Until the import, an administrator's resolution of a member's ID from after the export is unknown.
After an import, an administrator sees the members' earlier aborts as expired.

**Left.** Between such an abort and the import, the administrator is told aborted. The network has no write of the ID then, and gets the same request as for an unused ID of its own member, which it must abort:
promise 4 requires "committed or aborted" for that ID. A request with the member's subject would tell them apart, but an administrator has only the ID.
Left to try: a few bits of a member's ID that hash the generation without the subject, or a subject as an option of the resolution.
`ForeignIdScenarioTest#administratorAbortsNoMemberIdThatOriginalNetworkCreatedAfterAdoption` is expected to fail.

**Tests.** `ForeignIdScenarioTest#nobodyAbortsMemberIdFromBeforeAdoption` and `abortOfUnverifiedMemberIdIsExpiredOnceImportMayHaveItsWrites`, and `RestoreTest#closedNetworkAbortsNoIdOfMember`.
