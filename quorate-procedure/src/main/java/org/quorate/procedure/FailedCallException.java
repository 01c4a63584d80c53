package org.quorate.procedure;

import org.quorate.api.RefusalKind;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;

/** Ends an execution with a refusal. Its message shows no record. */
final class FailedCallException extends Exception {
  private static final long serialVersionUID = 1;

  private final RefusalKind kind;
  private final String field;

  /** The cause in full, which may quote records and keys; empty if the message has it all. */
  private final String privateDetail;

  private FailedCallException(
      RefusalKind kind, String field, String message, String privateDetail) {
    super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.kind = kind;
    this.field = field;
    this.privateDetail = privateDetail;
  }

  static FailedCallException createForArgument(String name, String problem) {
    return new FailedCallException(
        RefusalKind.INVALID_ARGUMENT, name, "argument \"" + name + "\" " + problem, "");
  }

  static FailedCallException createForField(String field, String problem) {
    return createForField(field, problem, /* privateDetail= */ "");
  }

  static FailedCallException createForField(String field, String problem, String privateDetail) {
    return new FailedCallException(
        RefusalKind.FAILED_EXPRESSION, field, field + " has failed: " + problem, privateDetail);
  }

  TransactionResult.Refused createRefusal(TransactionId id, boolean isForMember) {
    String suffix =
        isForMember || privateDetail.isEmpty()
            ? ""
            : " (" + JsonField.abbreviateText(privateDetail) + ")";
    return new TransactionResult.Refused(id, kind.getReason(), getMessage() + suffix, kind, field);
  }
}
