package org.quorate.gateway.http;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Throwables;
import com.google.common.primitives.Longs;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Fields;
import org.eclipse.jetty.util.UrlEncoded;
import org.jspecify.annotations.Nullable;
import org.quorate.gateway.http.HttpError.Code;

/** One request and its response. Not thread-safe. */
public final class Exchange {
  /** Produces a response's body. */
  public interface ContentWriter {
    void writeContent(OutputStream output) throws IOException;
  }

  /** The media type of every body apart from pages, metrics and events. */
  public static final String JSON_TYPE = "application/json";

  private static final int REPLACEMENT_CHARACTER = 0xfffd;

  /** A body takes about 6 times its size while it is parsed. */
  static final int MAX_BUFFERED_BODY_BYTES =
      (int) Longs.constrainToRange(Runtime.getRuntime().maxMemory() / 24, 9 << 20, 64 << 20);

  private static final int MAX_CHUNK_BYTES = 64 * 1024;

  /** A parsed parameter takes over 100 bytes of heap, however short it is. */
  private static final int MAX_PARAMETER_COUNT = 256;

  private final Request request;
  private final Response response;
  private final ConnectionDeadlines deadlines;
  private final Semaphore bodyBudget;
  private final Fields parameters = new Fields(/* caseSensitive= */ true);
  private Supplier<@Nullable Long> clock = () -> null;
  private @Nullable LongSupplier timestamp;
  private int bufferedBodyBytes;
  private @Nullable ResponseStream stream;

  Exchange(
      Request request, Response response, ConnectionDeadlines deadlines, Semaphore bodyBudget) {
    this.request = request;
    this.response = response;
    this.deadlines = deadlines;
    this.bodyBudget = bodyBudget;
  }

  public String getMethod() {
    return request.getMethod();
  }

  public String getPath() {
    return request.getHttpURI().getCanonicalPath();
  }

  /** Returns the request's header {@code name}, or null. */
  public @Nullable String getHeader(String name) {
    return request.getHeaders().get(name);
  }

  /** Sets the response's header {@code name}. */
  public void setHeader(String name, String value) {
    response.getHeaders().put(name, value);
  }

  /** Makes the response report the milliseconds of {@code clock}, unless they are null. */
  public void setClock(Supplier<@Nullable Long> clock) {
    this.clock = clock;
  }

  /** Makes the response report {@code timestamp}, which bounds the commits that it reveals. */
  public void setTimestamp(LongSupplier timestamp) {
    this.timestamp = timestamp;
  }

  /** Parses the query, and rejects any parameter that is not in {@code allowedNames}. */
  public void parseQuery(String... allowedNames) {
    String query = request.getHttpURI().getQuery();
    checkArgument(
        query == null || CharMatcher.is('&').countIn(query) < MAX_PARAMETER_COUNT,
        "the query has more than %s parameters",
        MAX_PARAMETER_COUNT);
    try {
      if (query != null) {
        // Jetty has replaced each unescaped byte that is not UTF-8.
        checkArgument(query.indexOf(REPLACEMENT_CHARACTER) < 0);
        UrlEncoded.decodeUtf8To(query, 0, query.length(), parameters);
      }
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException("the query is not percent-encoded UTF-8", exception);
    }
    List<String> allowed = List.of(allowedNames);
    for (String name : parameters.getNames()) {
      checkArgument(
          allowed.contains(name), "unknown query parameter \"%s\"; expected %s", name, allowed);
    }
  }

  /** Returns every value of a parameter that {@link #parseQuery} allowed. */
  public List<String> getParameters(String name) {
    return parameters.getValuesOrEmpty(name);
  }

  /** Returns the value of a parameter that may appear once, or null. */
  public @Nullable String findParameter(String name) {
    List<String> values = getParameters(name);
    checkArgument(values.size() <= 1, "query parameter \"%s\" appears more than once", name);
    return values.isEmpty() ? null : values.get(0);
  }

  /** Returns a parameter that is true or false, and false if it is absent. */
  public boolean getFlag(String name) {
    String text = findParameter(name);
    checkArgument(
        text == null || text.matches("true|false"),
        "%s must be true or false, got \"%s\"",
        name,
        text);
    return "true".equals(text);
  }

  /** Reads the whole body, within the client timeout and the budget that all requests share. */
  public byte[] readBody(int maxBytes) throws IOException {
    checkBodyLength(request.getLength(), maxBytes);
    long deadlineNanos = System.nanoTime() + deadlines.getTimeout().toNanos();
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    InputStream input = Content.Source.asInputStream(request);
    byte[] buffer = new byte[8_192];
    EndPoint endPoint = request.getConnectionMetaData().getConnection().getEndPoint();
    endPoint.setIdleTimeout(deadlines.getTimeout().toMillis());
    try {
      for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
        checkBodyLength(body.size() + length, maxBytes);
        if (System.nanoTime() - deadlineNanos > 0) {
          throw createTimeoutError();
        }
        if (!bodyBudget.tryAcquire(length)) {
          throw new HttpError(
              Code.OVERLOADED,
              "request bodies in flight have reached the limit of %s bytes"
                  .formatted(MAX_BUFFERED_BODY_BYTES));
        }
        bufferedBodyBytes += length;
        body.write(buffer, 0, length);
      }
    } catch (IOException exception) {
      if (Throwables.getRootCause(exception) instanceof TimeoutException) {
        throw createTimeoutError();
      }
      throw exception;
    } finally {
      endPoint.setIdleTimeout(0);
    }
    return body.toByteArray();
  }

  /** Sends a complete JSON response. */
  public void sendJson(int status, String json) throws IOException {
    sendResponse(status, JSON_TYPE, (json + "\n").getBytes(UTF_8));
  }

  /** Sends a complete response. Headers and a small body leave in one TCP segment. */
  public void sendResponse(int status, String contentType, byte[] body) throws IOException {
    sendResponse(status, contentType, output -> output.write(body));
  }

  /** Sends a complete response, of which it buffers only one chunk. */
  public void sendResponse(int status, String contentType, ContentWriter body) throws IOException {
    response.setStatus(status);
    setHeader("Content-Type", contentType);
    // Callers compute their deadlines by it, so it must not predate a wait for the network.
    Long clockMillis = clock.get();
    if (clockMillis != null) {
      setHeader("Quorate-Clock-Ms", clockMillis.toString());
    }
    if (timestamp != null) {
      setHeader("Quorate-Timestamp", Long.toString(timestamp.getAsLong()));
    }
    deadlines.startDeadline(request.getConnectionMetaData().getConnection());
    ChunkedOutput output = new ChunkedOutput();
    body.writeContent(output);
    output.sendChunk(/* isLast= */ true);
  }

  /** Keeps the response open after the endpoint has returned, which must not throw afterwards. */
  public ResponseStream openStream(ResponseStream.Source source) {
    stream = new ResponseStream(response, deadlines, source);
    return stream;
  }

  /** Runs {@code task} when the stream has ended, or now if the response is no stream. */
  public void runAfterStream(Runnable task) {
    var unused = getCompletion().whenComplete((result, failure) -> task.run());
  }

  CompletableFuture<@Nullable Void> getCompletion() {
    return stream == null ? CompletableFuture.completedFuture(null) : stream.getCompletion();
  }

  void sendError(HttpError error) throws IOException {
    if (response.isCommitted()) {
      throw new IOException("the response has already started", error);
    }
    setErrorHeaders(error);
    sendJson(error.code.status, error.formatBody());
  }

  /** Sets the status and the headers of a response whose body is that of {@code error}. */
  public void setErrorHeaders(HttpError error) {
    response.setStatus(error.code.status);
    setHeader("Content-Type", JSON_TYPE);
    if (error.code == Code.OVERLOADED || error.code == Code.UNAVAILABLE) {
      setHeader("Retry-After", "1");
    }
    if (error.code == Code.UNAUTHORIZED) {
      setHeader("WWW-Authenticate", "Bearer");
    }
  }

  void releaseBody() {
    bodyBudget.release(bufferedBodyBytes);
  }

  private HttpError createTimeoutError() {
    return new HttpError(
        Code.REQUEST_TIMEOUT,
        "the request body did not arrive within the limit of %s ms"
            .formatted(deadlines.getTimeout().toMillis()));
  }

  private static void checkBodyLength(long length, int maxBytes) {
    if (length > maxBytes) {
      throw new HttpError(
          Code.BODY_TOO_LARGE,
          "the request body has at least %s bytes; the limit is %s".formatted(length, maxBytes));
    }
  }

  private final class ChunkedOutput extends OutputStream {
    private final ByteArrayOutputStream chunk = new ByteArrayOutputStream();

    @Override
    public void write(int value) {
      chunk.write(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      if (chunk.size() >= MAX_CHUNK_BYTES) {
        sendChunk(/* isLast= */ false);
      }
      chunk.write(bytes, offset, length);
    }

    void sendChunk(boolean isLast) throws IOException {
      Content.Sink.write(response, isLast, ByteBuffer.wrap(chunk.toByteArray()));
      chunk.reset();
    }
  }
}
