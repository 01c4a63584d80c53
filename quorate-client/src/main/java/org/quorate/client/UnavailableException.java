package org.quorate.client;

/** A read got no answer from a quorum within the timeout. Nothing changed; retrying is safe. */
public class UnavailableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Creates an exception whose {@code message} names what did not answer. */
  public UnavailableException(String message) {
    super(message);
  }
}
