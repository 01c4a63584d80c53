package org.quorate.gateway.http;

import com.google.common.collect.ImmutableMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.quorate.api.CredentialException;
import org.quorate.api.GenerationChangedException;
import org.quorate.api.Invite;
import org.quorate.api.TransactionId;
import org.quorate.gateway.json.JsonForms;

/** Ends a request with an error response. The message is shown to the caller. */
public final class HttpError extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The value of the response's {@code "error"} field, and its status code. */
  public enum Code {
    BAD_REQUEST(400),
    ID_REUSED(400),
    UNAUTHORIZED(401),
    GENERATION_CHANGED(401),
    FORBIDDEN(403),
    NOT_FOUND(404),
    METHOD_NOT_ALLOWED(405),
    REQUEST_TIMEOUT(408),
    BODY_TOO_LARGE(413),
    UNSUPPORTED_MEDIA_TYPE(415),
    MISDIRECTED(421),
    OVERLOADED(429),
    INTERNAL(500),
    UNAVAILABLE(503);

    final int status;

    Code(int status) {
      this.status = status;
    }
  }

  final Code code;

  /** The fields of the response's body. */
  private final ImmutableMap<String, Object> fields;

  /** Creates an error without a stack trace. */
  public HttpError(Code code, String message) {
    this(code, message, Map.of());
  }

  /** Creates an error whose body has {@code details} beside its code and message. */
  public HttpError(Code code, String message, Map<String, ?> details) {
    super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.code = code;
    fields =
        ImmutableMap.<String, Object>builder()
            .put("error", JsonForms.getName(code))
            .put("message", message)
            .putAll(details)
            .buildOrThrow();
  }

  /** Returns the error for a caller whose own credential has ended, or needs conversion. */
  public static HttpError createUnauthorized(CredentialException rejection) {
    if (rejection instanceof GenerationChangedException change) {
      Invite invite = change.getInvite();
      return new HttpError(
          Code.GENERATION_CHANGED,
          String.valueOf(change.getMessage()),
          ImmutableMap.of(
              "generation", Long.toUnsignedString(invite.getGeneration()),
              "bootstrap_addresses", invite.getBootstrapAddresses()));
    }
    Map<String, String> details = new LinkedHashMap<>();
    details.put("credential", JsonForms.getName(rejection.getReason()));
    TransactionId id = rejection.getTransactionId();
    if (id != null) {
      details.put("id", id.toString());
      details.put("outcome", "unknown");
    }
    return new HttpError(Code.UNAUTHORIZED, String.valueOf(rejection.getMessage()), details);
  }

  /** Returns the response's body. */
  public String formatBody() {
    return JsonForms.formatFields(fields);
  }
}
