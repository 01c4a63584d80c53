package org.quorate.gateway.http;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.concurrent.Semaphore;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpParser;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.jspecify.annotations.Nullable;

/**
 * Accepts connections whose URLs and headers share a memory budget. Jetty limits only the bytes of
 * one request, and stores them before any endpoint can check a token.
 *
 * <p>Jetty has no public access to a connection's parser. So a second parser, which stores no
 * field, reads the input first. A request past a limit is cut off with a byte that HTTP forbids,
 * which makes Jetty call the error handler after the earlier responses, and close the connection.
 */
final class BoundedConnector extends ServerConnector {
  /** A parsed field takes over 100 bytes of heap, however short it is. */
  static final int MAX_FIELD_COUNT = 100;

  /** The limit on connections bounds the headers of up to this size. */
  private static final int MAX_UNRESERVED_BYTES = 4 * 1024;

  private static final byte FORBIDDEN_BYTE = 0;

  private final HttpConfiguration configuration;
  private final Semaphore freeBytes;

  BoundedConnector(Server server, HttpConfiguration configuration, int capacityBytes) {
    super(server, /* acceptors= */ 1, /* selectors= */ 1, new HttpConnectionFactory(configuration));
    this.configuration = configuration;
    freeBytes = new Semaphore(capacityBytes);
  }

  /** Returns the status for the limit that has cut off {@code request}, or null. */
  static @Nullable Integer findRejectionStatus(Request request) {
    return ((BoundedEndPoint) request.getConnectionMetaData().getConnection().getEndPoint())
        .rejectionStatus;
  }

  @Override
  protected SocketChannelEndPoint newEndPoint(
      SocketChannel channel, ManagedSelector selector, SelectionKey key) {
    return new BoundedEndPoint(channel, selector, key);
  }

  private final class BoundedEndPoint extends SocketChannelEndPoint {
    private volatile @Nullable Integer rejectionStatus;

    /** Null between requests. */
    private @Nullable RequestMeter meter;

    // Guarded by this. Jetty keeps the buffers of a connection's longest request until it closes.
    private int reservedBytes;
    private boolean isReleased;

    BoundedEndPoint(SocketChannel channel, ManagedSelector selector, SelectionKey key) {
      super(channel, selector, key, BoundedConnector.this.getScheduler());
    }

    @Override
    public int fill(ByteBuffer buffer) throws IOException {
      int byteCount = super.fill(buffer);
      if (byteCount <= 0) {
        return byteCount;
      }
      ByteBuffer input = buffer.duplicate().position(buffer.limit() - byteCount);
      while (input.hasRemaining() && rejectionStatus == null) {
        int startIndex = input.position();
        rejectionStatus = measureRequest(input);
        if (rejectionStatus != null) {
          buffer.put(startIndex, FORBIDDEN_BYTE);
        }
      }
      return byteCount;
    }

    @Override
    public void onClose(@Nullable Throwable cause) {
      releaseBytes();
      super.onClose(cause);
    }

    /** Consumes one request's headers or one piece of its body, and returns a rejection or null. */
    private @Nullable Integer measureRequest(ByteBuffer input) {
      RequestMeter current = meter == null ? new RequestMeter(configuration) : meter;
      HttpParser parser = current.parser;
      parser.parseNext(input);
      meter = parser.isState(HttpParser.State.END) ? null : current;
      if (current.fieldCount > MAX_FIELD_COUNT) {
        return HttpStatus.REQUEST_HEADER_FIELDS_TOO_LARGE_431;
      }
      boolean isInFields = parser.inHeaderState() || parser.isState(HttpParser.State.TRAILER);
      return isInFields && !reserveBytes(parser.getHeaderLength())
          ? HttpStatus.TOO_MANY_REQUESTS_429
          : null;
    }

    private synchronized boolean reserveBytes(int headerBytes) {
      int addedBytes = Math.max(headerBytes - MAX_UNRESERVED_BYTES - reservedBytes, 0);
      boolean isReserved = !isReleased && freeBytes.tryAcquire(addedBytes);
      reservedBytes += isReserved ? addedBytes : 0;
      return isReserved;
    }

    private synchronized void releaseBytes() {
      isReleased = true;
      freeBytes.release(reservedBytes);
      reservedBytes = 0;
    }
  }

  /** Counts the fields of one request. A result of true pauses the parser. */
  private static final class RequestMeter implements HttpParser.RequestHandler {
    final HttpParser parser;
    int fieldCount;

    RequestMeter(HttpConfiguration configuration) {
      parser =
          new HttpParser(
              this, configuration.getRequestHeaderSize(), configuration.getHttpCompliance());
      parser.setHeaderCacheSize(0);
    }

    @Override
    public void startRequest(String method, String uri, HttpVersion version) {}

    @Override
    public void parsedHeader(HttpField field) {
      fieldCount++;
    }

    @Override
    public void parsedTrailer(HttpField field) {
      fieldCount++;
    }

    @Override
    public boolean headerComplete() {
      return false;
    }

    @Override
    public boolean content(ByteBuffer content) {
      return true;
    }

    @Override
    public boolean contentComplete() {
      return false;
    }

    @Override
    public boolean messageComplete() {
      return true;
    }

    @Override
    public void earlyEOF() {}
  }
}
