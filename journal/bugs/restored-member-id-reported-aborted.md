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

**The remaining case** was an ID that the original had created after the adoption: until the import, an administrator was told aborted. In an adopted generation a member's ID now has 16 bits that
hash the generation without the subject (`GenerationMark`), and an administrator reports the abort of a later ID without them as expired. Owners do not check the mark, so stored IDs still commit.

| Option | Verdict |
|---|---|
| Report every member's abort to an administrator as expired | Rejected. It breaks promise 4 for every unused ID of an adopted network. |
| Take the bits from the tag | Rejected. A member could use 1 in 65,536 of the others' IDs. |
| The subject as an option of the resolution | Rejected. The default would still answer wrongly. |

That leaves 26 random bits for each member and millisecond, so a client checks a new ID against its latest 1,024. An administrator sees the aborted IDs that an earlier release has created in an adopted generation as expired.

**Limits.** One in 65,536 such IDs has the mark by chance. Generation 0 has no mark, because its stored IDs have none. A second adoption keeps an abort from before it as the stored outcome.

**Tests.** `ForeignIdScenarioTest#nobodyAbortsMemberIdFromBeforeAdoption`, `administratorAbortsNoMemberIdThatOriginalNetworkCreatedAfterAdoption` and `abortOfUnverifiedMemberIdIsExpiredOnceImportMayHaveItsWrites`, and `RestoreTest#closedNetworkAbortsNoIdOfMember`.
