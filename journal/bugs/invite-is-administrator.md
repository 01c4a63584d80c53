# Every holder of the invite was an administrator

A documented limit of the earlier releases, whose only invite was the full one.

**Symptom.** Any phone with the invite could read and change every record, and forge a datagram
addressed to any member. Its access could not be ended.

**Cause.** One secret keyed all traffic and was the only proof of membership.

**Fix, for members.** A member's invite has a signed credential with rights by key prefix, an expiry and
its own private key, but not the secret. Owners enforce the rights, and nodes spread revocations. See
[credentials.md](../credentials.md) for the design.

**Tests.**

- `DishonestClientScenarioTest` sends a modified client's messages: `cannotSendMessagesOfNodes`,
  `cannotReadOrWatchSecret`, `cannotCommitCreditItself` and `cannotHaveRecoveryWriteForbiddenKey`.
- `CredentialExchangeTest` covers forgery: `alteredClaimsProveNothing`,
  `presentedCredentialIsUselessWithAnotherKey`, `noKeyInLesserInviteIssuesCredentials` and
  `memberAtBootstrapAddressCannotReadRequestOrPassAsNode`.
- `CredentialEndToEndTest.memberPaysButCannotStealReadOrAbort` and
  `memberWorksUntilRevokedAndAgainWithNewCredential` use the command against real nodes.

**What remains.** There is no Byzantine fault tolerance; see [trust](../../docs/limits-and-trust.md#trust).

- A holder of the full invite can still read and change every record, abort any transaction, run nodes,
  and issue and revoke credentials, until that invite is replaced. Invites of earlier releases are full
  invites, so an app that has shipped one must replace it.
- A node, or a holder of a node's invite, can read and change every record and break every guarantee. It
  cannot issue or revoke credentials. Once revoked, it can still deceive a client that contacts it.
- A member can break the guarantees on the keys on which it has both `read` and `write`.
