package org.quorate.gateway.http;

/** Ends a request with an error response. The message is shown to the caller. */
public final class HttpError extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The value of the response's {@code "error"} field, and its status code. */
  public enum Code {
    BAD_REQUEST(400),
    ID_REUSED(400),
    UNAUTHORIZED(401),
    FORBIDDEN(403),
    NOT_FOUND(404),
    METHOD_NOT_ALLOWED(405),
    REQUEST_TIMEOUT(408),
    BODY_TOO_LARGE(413),
    UNSUPPORTED_MEDIA_TYPE(415),
    OVERLOADED(429),
    INTERNAL(500),
    UNAVAILABLE(503);

    final int status;

    Code(int status) {
      this.status = status;
    }
  }

  final Code code;

  /** Creates an error without a stack trace. */
  public HttpError(Code code, String message) {
    super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.code = code;
  }
}
