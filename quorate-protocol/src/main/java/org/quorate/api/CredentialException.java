package org.quorate.api;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The network does not accept the credential of a client or a node, which has therefore stopped.
 * Connect again with a new invite.
 */
public class CredentialException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Why a credential is not accepted. */
  public enum Reason {
    /** Its subject was revoked after it was issued. */
    REVOKED,
    /** The network time has passed its expiry. */
    EXPIRED,
    /** The full invite that issued it was replaced. */
    REPLACED,
    /** No full invite that the nodes know has signed it. */
    UNKNOWN_ISSUER,
    /** Its issuer's clock was more than a minute ahead of the current network time. */
    NOT_YET_VALID,
    /** The network was restored or adopted; see {@link GenerationChangedException}. */
    GENERATION_CHANGED
  }

  private final Reason reason;
  private final transient @Nullable TransactionId transactionId;

  /** Creates the exception for the credential of {@code holder}. */
  public CredentialException(Principal holder, Reason reason) {
    this(
        "the credential of " + holder.describeHolder() + " " + describeReason(holder, reason),
        reason,
        null);
  }

  /** Creates the exception for a rejection that a gateway has described in {@code message}. */
  public CredentialException(String message, Reason reason, @Nullable TransactionId transactionId) {
    super(message);
    this.reason = reason;
    this.transactionId = transactionId;
  }

  /** Returns this exception for a call that had already started the transaction {@code id}. */
  public CredentialException withTransactionId(TransactionId id) {
    return new CredentialException(
        getMessage()
            + "; transaction "
            + id
            + " had started, so its outcome is unknown until a valid credential resolves it",
        reason,
        id);
  }

  /** Returns why the credential is not accepted. */
  public Reason getReason() {
    return reason;
  }

  /** Returns the transaction that the call had started, and that may have committed, or null. */
  public @Nullable TransactionId getTransactionId() {
    return transactionId;
  }

  private static String describeReason(Principal holder, Reason reason) {
    Instant issued = Instant.ofEpochMilli(holder.issuedMillis());
    return switch (reason) {
      case REVOKED -> "is revoked (it was issued at " + issued + ")";
      case EXPIRED -> "expired at " + Instant.ofEpochMilli(holder.expiryMillis());
      case REPLACED -> "has ended, because the network's full invite was replaced";
      case UNKNOWN_ISSUER ->
          "is not signed by the network's current full invite: that was replaced, or this invite is altered";
      case GENERATION_CHANGED -> "is in an invite to another generation of the network";
      case NOT_YET_VALID ->
          "is dated "
              + issued
              + ", ahead of the network time: correct the issuer's clock and issue it again";
    };
  }
}
