package org.quorate.api;

/** A request was sent under an ID that has committed a different request. It wrote nothing. */
public final class TransactionIdReusedException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  /** Creates the error for {@code id}. */
  public TransactionIdReusedException(TransactionId id) {
    super(
        "transaction ID "
            + id
            + " has already committed a different request, so this request was not applied;"
            + " use a new ID for each transaction");
  }
}
