package org.quorate.api;

import org.jspecify.annotations.Nullable;

/**
 * A gateway serves another generation of the network, which was restored or adopted. Store {@link
 * #getInvite}, close the client, and connect again with that invite. Discard every cached record
 * and version, because commits may be lost and versions may have fallen.
 */
public final class GenerationChangedException extends CredentialException {
  private static final long serialVersionUID = 1;

  private final String inviteText;

  /** Creates the exception for the converted invite {@code inviteText}. */
  public GenerationChangedException(
      String message, String inviteText, @Nullable TransactionId transactionId) {
    super(message, Reason.GENERATION_CHANGED, transactionId);
    this.inviteText = inviteText;
  }

  /**
   * Returns the client's invite with the new generation and bootstrap addresses.
   *
   * @throws IllegalArgumentException if it has a later release's format; use {@link #getInviteText}
   */
  public Invite getInvite() {
    return Invite.parse(inviteText);
  }

  /** Returns the text of {@link #getInvite}, whatever its format. It is secret. */
  public String getInviteText() {
    return inviteText;
  }

  @Override
  public GenerationChangedException withTransactionId(TransactionId id) {
    return new GenerationChangedException(
        String.valueOf(super.withTransactionId(id).getMessage()), inviteText, id);
  }
}
