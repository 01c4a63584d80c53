# A gateway with a member's invite rejected a commit that another had applied

**Fixed.** Found by an independent, model-run test of the clients.

**How it showed.** Two gateways behind nginx had invites of different subjects, and the caller had their token. The first committed a `PUT`, and its response was lost.
nginx repeated the request at the second, and the TypeScript call rejected with 403, which means that nothing was committed.

**Cause.** A 403 names the `id` to say that every gateway refuses it. That holds only if the subject is the caller's own.

**Fix.** A gateway names the `id` only to a caller with an invite. Any other call ends as `unknown`, with the cause in `error` and `message`. The Java client always sends an invite.

**Test.** `GatewayCredentialTest#rejectionOfForeignIdNamesIdOnlyToCallerWithInvite`.
