package org.quorate.protocol.transaction;

/**
 * Everything that a caller gives to one call. Code that adapts a call replaces one component, and
 * the others pass through unchanged.
 */
public record CallSpec(TransactionBody body, CallOptions options, CallListener listener) {
  /** Creates a call of {@code body} with the default options and no listener. */
  public CallSpec(TransactionBody body) {
    this(body, CallOptions.DEFAULT, CallListener.NONE);
  }

  /** Returns a copy that runs {@code replacement} in place of the body. */
  public CallSpec withBody(TransactionBody replacement) {
    return new CallSpec(replacement, options, listener);
  }

  /** Returns a copy with {@code replacement} as its options. */
  public CallSpec withOptions(CallOptions replacement) {
    return new CallSpec(body, replacement, listener);
  }

  /** Returns a copy whose events reach {@code added} after the present listener. */
  public CallSpec withAddedListener(CallListener added) {
    return new CallSpec(
        body,
        options,
        event -> {
          listener.handleEvent(event);
          added.handleEvent(event);
        });
  }
}
