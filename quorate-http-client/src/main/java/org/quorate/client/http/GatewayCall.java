package org.quorate.client.http;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Queues;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import okhttp3.Call;
import okhttp3.Callback;
import okhttp3.HttpUrl;
import okhttp3.Interceptor;
import okhttp3.Request;
import okhttp3.RequestBody;
import okhttp3.Response;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ForbiddenException;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionIdReusedException;
import org.quorate.client.CallDeadline;
import org.quorate.client.UnavailableException;

/**
 * Sends one request to the gateways in turn, until one of them answers or rejects it. A silent
 * gateway keeps its copy of the request while the next one gets another.
 */
final class GatewayCall<T> {
  /** Decodes an answer, or throws {@link IOException} to have the request repeated. */
  interface Decoder<T> {
    T decodeAnswer(JsonObject answer) throws IOException;
  }

  /** The answer, or else the transient or permanent failure, of one copy of the request. */
  private record Reply<T>(Call call, @Nullable T answer, @Nullable Exception failure) {}

  /** One copy of the request, whose deadline restarts whenever bytes of either body pass. */
  private record Copy(Call call, AtomicReference<CallDeadline> silenceDeadline) {}

  private static final long MAX_HEDGE_DELAY_MILLIS = 5_000;
  private static final long MAX_BACKOFF_MILLIS = 1_000;
  private static final long MAX_GATEWAY_TIMEOUT_MILLIS = 60_000;

  /** Lets the gateway's own answer to a timeout, which names the cause, arrive in time. */
  private static final long MAX_RESPONSE_MARGIN_MILLIS = 1_000;

  /** The largest snapshot fits even if every byte is a 6-byte escape. */
  private static final long MAX_ANSWER_BYTES = 100L << 20;

  private final Gateways gateways;
  private final CallAffinity affinity;
  private final GatewayRequest request;
  private final Decoder<T> decoder;
  private final BlockingQueue<Reply<T>> replies = new LinkedBlockingQueue<>();
  private final Map<Integer, Copy> pendingCallsByIndex = new HashMap<>();

  /** Includes the retries that OkHttp makes by itself. */
  private final AtomicInteger transmissionCount = new AtomicInteger();

  private String problem = "no gateway answered";

  GatewayCall(Gateways gateways, GatewayRequest request, Decoder<T> decoder) {
    this(gateways, new CallAffinity(gateways), request, decoder);
  }

  /** Creates one of several requests of a call. */
  GatewayCall(
      Gateways gateways, CallAffinity affinity, GatewayRequest request, Decoder<T> decoder) {
    this.gateways = gateways;
    this.affinity = affinity;
    this.request = request;
    this.decoder = decoder;
  }

  /** Intercepts each request that is about to be written to a connection. */
  static Response countTransmission(Interceptor.Chain chain) throws IOException {
    AtomicInteger count = chain.request().tag(AtomicInteger.class);
    if (count != null) {
      count.incrementAndGet();
    }
    return chain.proceed(chain.request());
  }

  /**
   * Returns whether a gateway may have run a copy of the request besides the one that ended the
   * call.
   */
  boolean isRepeated() {
    return transmissionCount.get() > 1;
  }

  /** Returns the latest transient failure. */
  String getProblem() {
    return problem;
  }

  /**
   * Like {@link #tryFetchAnswer}, but throws {@link UnavailableException} in place of an empty
   * result.
   */
  T fetchAnswer(long timeoutMillis) {
    return tryFetchAnswer(timeoutMillis)
        .orElseThrow(
            () ->
                new UnavailableException(
                    gateways.isClosed()
                        ? "no answer before the client was closed"
                        : "no answer within the timeout of " + timeoutMillis + " ms: " + problem));
  }

  /** Returns the first answer, or none at the timeout or at close. Throws a gateway's rejection. */
  Optional<T> tryFetchAnswer(long timeoutMillis) {
    CallDeadline deadline = new CallDeadline(timeoutMillis);
    long hedgeDelayMillis = Math.min(timeoutMillis / 2, MAX_HEDGE_DELAY_MILLIS);
    int firstIndex = gateways.getPreferredIndex();
    CallDeadline nextCopy = new CallDeadline(0);
    try {
      for (int copyCount = 0; !deadline.isExpired() && !gateways.isClosed(); ) {
        if (nextCopy.isExpired()) {
          // Another copy would share a slow link with one that is making progress.
          nextCopy = new CallDeadline(getMillisUntilSilence());
        }
        if (nextCopy.isExpired()) {
          if (copyCount > 0 && affinity.isReplaced()) {
            break;
          }
          if (pendingCallsByIndex.size() < gateways.getCount()) {
            int index = (firstIndex + copyCount++) % gateways.getCount();
            if (pendingCallsByIndex.containsKey(index)) {
              continue;
            }
            sendCopy(index, deadline.getRemainingMillis(), hedgeDelayMillis);
          }
          nextCopy = new CallDeadline(hedgeDelayMillis);
          continue;
        }
        Reply<T> reply =
            pollReply(Math.min(nextCopy.getRemainingMillis(), deadline.getRemainingMillis()));
        if (reply == null) {
          continue;
        }
        pendingCallsByIndex.values().removeIf(copy -> copy.call().equals(reply.call()));
        if (reply.answer() != null) {
          return Optional.of(reply.answer());
        }
        Exception failure = requireNonNull(reply.failure());
        Throwables.throwIfUnchecked(failure);
        problem = reply.call().request().url().resolve("/") + ": " + failure.getMessage();
        nextCopy =
            new CallDeadline(
                Gateways.drawBackoffMillis(copyCount / gateways.getCount(), MAX_BACKOFF_MILLIS));
      }
      return Optional.empty();
    } finally {
      pendingCallsByIndex.values().forEach(copy -> copy.call().cancel());
    }
  }

  private long getMillisUntilSilence() {
    return pendingCallsByIndex.values().stream()
        .mapToLong(copy -> requireNonNull(copy.silenceDeadline().get()).getRemainingMillis())
        .max()
        .orElse(0);
  }

  private @Nullable Reply<T> pollReply(long timeoutMillis) {
    List<Reply<T>> next = new ArrayList<>();
    Queues.drainUninterruptibly(replies, next, 1, timeoutMillis, TimeUnit.MILLISECONDS);
    return next.isEmpty() ? null : next.get(0);
  }

  private void sendCopy(int index, long remainingMillis, long hedgeDelayMillis) {
    long marginMillis = Math.min(remainingMillis / 10, MAX_RESPONSE_MARGIN_MILLIS);
    long gatewayMillis =
        Longs.constrainToRange(remainingMillis - marginMillis, 1, MAX_GATEWAY_TIMEOUT_MILLIS);
    Request base = gateways.createRequest(index, request);
    HttpUrl.Builder url =
        base.url().newBuilder().addQueryParameter("timeout_ms", Long.toString(gatewayMillis));
    if (request.method().equals("PUT")) {
      url.addQueryParameter(
          "deadline_ms", Long.toString(gateways.getClockMillis() + gatewayMillis));
    }
    String lockHolder = affinity.findLockHolder();
    if (lockHolder != null) {
      url.addQueryParameter("lock_holder", lockHolder);
    }
    AtomicReference<CallDeadline> silenceDeadline = new AtomicReference<>(new CallDeadline(0));
    Runnable onBytes = () -> silenceDeadline.set(new CallDeadline(hedgeDelayMillis));
    RequestBody body = base.body();
    Call call =
        gateways
            .getHttp()
            .newCall(
                base.newBuilder()
                    .url(url.build())
                    .method(
                        base.method(),
                        body == null ? null : ObservedBodies.observeRequest(body, onBytes))
                    .tag(AtomicInteger.class, transmissionCount)
                    .build());
    pendingCallsByIndex.put(index, new Copy(call, silenceDeadline));
    call.enqueue(
        new Callback() {
          @Override
          public void onFailure(Call unused, IOException failure) {
            replies.add(new Reply<>(call, null, failure));
          }

          @Override
          public void onResponse(Call unused, Response response) {
            try (response) {
              gateways.recordClock(response);
              gateways.recordTimestamp(response.header("Quorate-Timestamp"));
              T answer =
                  decodeResponse(ObservedBodies.observeResponse(response, onBytes, () -> {}));
              gateways.recordAnswer(index);
              replies.add(new Reply<>(call, answer, null));
            } catch (IOException | RuntimeException failure) {
              if (failure instanceof IOException error && !response.isSuccessful()) {
                gateways.recordError(index, error);
              }
              replies.add(new Reply<>(call, null, failure));
            }
          }
        });
  }

  private T decodeResponse(Response response) throws IOException {
    JsonObject answer = readAnswer(response, gateways.getInvite());
    try {
      return decoder.decodeAnswer(answer);
    } catch (IllegalArgumentException exception) {
      throw new IOException("the answer is malformed: " + exception.getMessage(), exception);
    }
  }

  /**
   * Returns the body of a response that is no error.
   *
   * @throws IOException if the error may be transient. Any other one has an unchecked exception.
   */
  static JsonObject readAnswer(Response response, String invite) throws IOException {
    // A proxy's error page is not JSON.
    if (!String.valueOf(response.header("Content-Type")).startsWith("application/json")) {
      checkArgument(
          response.code() != 413, "a proxy refused the request as too large (HTTP status 413)");
      throw new IOException("HTTP status " + response.code() + " without a JSON body");
    }
    if (response.body().source().request(MAX_ANSWER_BYTES + 1)) {
      throw new IOException("the answer has more than " + MAX_ANSWER_BYTES + " bytes");
    }
    JsonObject body = JsonObject.parseObject(response.body().string());
    String error = body.findString("error");
    if (error == null) {
      if (!response.isSuccessful() && body.findString("outcome") == null) {
        throw new IOException("HTTP status " + response.code() + " without an error or an outcome");
      }
      return body;
    }
    String message = body.getString("message");
    if (error.equals("forbidden")
        && (body.findString("host") != null
            || (response.request().method().equals("PUT") && body.findString("id") == null))) {
      // Only this gateway's options refuse the request, which a proxy may have sent to another.
      throw new IOException(message);
    }
    throw switch (error) {
      case "bad_request", "body_too_large" -> new IllegalArgumentException(message);
      case "id_reused" ->
          new TransactionIdReusedException(TransactionId.parse(body.getString("id")));
      case "forbidden" -> new ForbiddenException(message, body.findString("key"));
      case "unauthorized" -> ApiJson.decodeRejection(body);
      case "generation_changed" -> ApiJson.decodeGenerationChange(body, invite);
      default -> throw new IOException(message);
    };
  }
}
