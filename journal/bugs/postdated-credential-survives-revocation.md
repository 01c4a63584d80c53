# A credential that is dated ahead survives its revocation

**Partly fixed.** Found by a model-run reading of the docs and the journal.

**How it showed.** An issuer's clock is ahead, and the subject is revoked before the credential's date. The credential stays valid. Nodes accept it from a minute before that date.

**Cause.** A revocation ends the credentials that are dated up to its own time, so that the subject can get a new one.

**Fix.** A node remembers the date of each credential that it sees ahead of that date, for 1,024 subjects and until it restarts. It reports that date when it confirms a revocation of the subject.
The revoker then signs again with that cutoff, and waits until it has passed. With up to 7 machines, the majority that has served a member overlaps the one that confirms.

**Cost.** Such a revocation takes up to a minute. If the credential is further ahead, the subject's new credentials are ended too until that date, for at most a day, and the revoker logs that.

**What is left.** The credential survives if none of the confirming nodes has seen it. Nobody can tell these two histories apart, and the docs require different results:

| | Issued | Dated | Revoked | First used | Required |
|---|---|---|---|---|---|
| A clock that is D fast | T - 1 s | T - 1 s + D | T | T + D | Revoked |
| A right clock | T - 1 s + D | The same | T | T + D | Valid |

A revocation that is always dated a minute ahead covers only D up to a minute. It must either take a minute, or end the invite that an operator issues next.

**Why it needs a new feature.** A revocation could end every credential of its subject that does not name it, which refuses both histories. The issuer is stateless and offline, so each later
`credential create` and `createMemberInvite` would need the output of `revoke`, as a new claim in the invite. Every program that revokes and reissues, as the docs advise for a change of rights,
would issue dead invites until it stores that output for each subject. Issuing through the network changes the same calls. Neither was built.

**Failed attempt.** Without a new claim, a node can refuse both histories only by ending every credential of the subject, whatever its date. That was built, and it ends the postdated credential.
But the subject can then never return: a revoked node stays out with its new invite, and no member can resolve a started ID with a new credential, as the docs promise. Released revocations would end the invites issued since, too.
`reachesEveryNodeOverLossyLinksAndSparesLaterCredential` and `revokedNodeThatKeepsRunningLosesItsShardsUntilItHasNewCredential` failed.

The cutoff already follows the revoker's own clock, so the bug needs a second machine's clock, or one that was corrected in between.

**Tests.** `CredentialEndToEndTest#revocationEndsCredentialInUseFromIssuerWithFastClock`. `RevocationScenarioTest#revocationEndsUnusedCredentialFromIssuerWithFastClock` is expected to fail.
