# status-page-rejects-member-id

**Found by** an independent, model-run test of the status page.

**How it showed.** The look-up of a member's committed ID showed a key that was never written, or said that the text is
no transaction ID.

**Cause.** The page's pattern accepted only version 7 UUIDs, and members' IDs have version 8.

**Fix.** The pattern accepts both.

**Cost.** None.

**Test.** `status-page.test.ts`, "a member's ID, which is a version 8 UUID, is looked up as a transaction".
