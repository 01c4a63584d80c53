# A credential that is dated ahead survives its revocation

**Open.** Found by a model-run reading of the docs and the journal.

**How it showed.** An issuer's clock is ahead, and the subject is revoked before the credential's date. The credential stays valid. Nodes accept it from a minute before that date.

**Cause.** A revocation ends the credentials that are dated up to its own time, so that the subject can get a new one.

**Fix to try.** Date a revocation a minute ahead, which covers every credential that nodes have accepted.

**Test.** `RevocationScenarioTest#revocationEndsCredentialInUseFromIssuerWithFastClock` is expected to fail.
