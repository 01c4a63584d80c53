package org.quorate.gateway.http;

import java.util.concurrent.Semaphore;
import org.quorate.gateway.http.HttpError.Code;

/** Bounds the requests in flight in some endpoints. The excess is refused, never queued. */
public final class ConcurrencyLimit {
  private final int maxCount;
  private final String description;
  private final Semaphore permits;
  private volatile boolean isDraining;

  /** Creates a limit whose error calls the requests {@code description}, such as "watches". */
  public ConcurrencyLimit(int maxCount, String description) {
    this.maxCount = maxCount;
    this.description = description;
    this.permits = new Semaphore(maxCount);
  }

  /** Returns {@code endpoint} under this limit. */
  public Endpoint limitEndpoint(Endpoint endpoint) {
    return exchange -> {
      if (!permits.tryAcquire()) {
        checkNotDraining();
        throw new HttpError(
            Code.OVERLOADED,
            "the number of open %s has reached the limit of %s".formatted(description, maxCount));
      }
      try {
        checkNotDraining();
        endpoint.handleRequest(exchange);
      } finally {
        exchange.runAfterStream(permits::release);
      }
    };
  }

  /** Refuses all further requests. */
  public void refuseRequests() {
    isDraining = true;
  }

  /** Refuses all further requests, and waits until those in flight have sent their responses. */
  public void drainRequests() {
    refuseRequests();
    permits.acquireUninterruptibly(maxCount);
    permits.release(maxCount);
  }

  public boolean isDraining() {
    return isDraining;
  }

  public int getActiveCount() {
    return maxCount - permits.availablePermits();
  }

  private void checkNotDraining() {
    if (isDraining) {
      throw new HttpError(Code.UNAVAILABLE, "the server is stopping");
    }
  }
}
