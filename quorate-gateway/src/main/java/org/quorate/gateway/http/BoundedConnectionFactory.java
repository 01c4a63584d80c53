package org.quorate.gateway.http;

import java.nio.ByteBuffer;
import java.util.concurrent.Semaphore;
import org.eclipse.jetty.http.HttpCompliance;
import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.http.HttpParser;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.internal.HttpConnection;
import org.jspecify.annotations.Nullable;

/**
 * Creates connections whose URLs and headers share a memory budget. Jetty limits only the bytes of
 * one request, and parses them before any endpoint can check a token.
 */
final class BoundedConnectionFactory extends HttpConnectionFactory {
  /** A parsed field takes over 100 bytes of heap, however short it is. */
  static final int MAX_FIELD_COUNT = 100;

  /** The limit on connections bounds the headers of up to this size. */
  private static final int MAX_UNRESERVED_BYTES = 4 * 1024;

  private final int capacityBytes;
  private final Semaphore freeBytes;

  BoundedConnectionFactory(HttpConfiguration configuration, int capacityBytes) {
    super(configuration);
    this.capacityBytes = capacityBytes;
    this.freeBytes = new Semaphore(capacityBytes);
  }

  @Override
  public Connection newConnection(Connector connector, EndPoint endPoint) {
    HttpConfiguration configuration = getHttpConfiguration();
    Reservation reservation = new Reservation();
    HttpConnection connection =
        new HttpConnection(configuration, connector, endPoint) {
          @Override
          protected HttpParser newHttpParser(HttpCompliance compliance) {
            HttpParser parser =
                new BoundedParser(
                    (HttpParser.RequestHandler) super.newHttpParser(compliance).getHandler(),
                    configuration,
                    reservation);
            parser.setHeaderCacheSize(configuration.getHeaderCacheSize());
            return parser;
          }

          @Override
          public void onClose(@Nullable Throwable cause) {
            reservation.releaseBytes();
            super.onClose(cause);
          }
        };
    connection.setTransferEncodingChunkMaxLength(getTransferEncodingChunkMaxLength());
    return configure(connection, connector, endPoint);
  }

  /**
   * One connection's share. Its parser keeps the buffers of its longest request until it closes.
   */
  private final class Reservation {
    private int reservedBytes;
    private boolean isReleased;

    synchronized boolean reserveBytes(int headerBytes) {
      int addedBytes = Math.max(headerBytes - MAX_UNRESERVED_BYTES - reservedBytes, 0);
      boolean isReserved = !isReleased && freeBytes.tryAcquire(addedBytes);
      reservedBytes += isReserved ? addedBytes : 0;
      return isReserved;
    }

    synchronized void releaseBytes() {
      isReleased = true;
      freeBytes.release(reservedBytes);
      reservedBytes = 0;
    }
  }

  private final class BoundedParser extends HttpParser {
    private final Reservation reservation;
    private int fieldCount;
    private boolean isLineEmpty = true;

    BoundedParser(
        RequestHandler handler, HttpConfiguration configuration, Reservation reservation) {
      super(handler, configuration.getRequestHeaderSize(), configuration.getHttpCompliance());
      this.reservation = reservation;
    }

    @Override
    public boolean parseNext(ByteBuffer buffer) {
      boolean isHandled = super.parseNext(buffer);
      if ((inHeaderState() || isState(State.TRAILER))
          && getHeaderLength() > MAX_UNRESERVED_BYTES
          && !reservation.reserveBytes(getHeaderLength())) {
        badMessage(
            new HttpException.RuntimeException(
                HttpStatus.TOO_MANY_REQUESTS_429,
                "long URLs and headers have reached the limit of %s bytes"
                    .formatted(capacityBytes)));
      }
      return isHandled;
    }

    /** Counts the lines up to the empty one, before they become objects. */
    @Override
    protected boolean parseFields(ByteBuffer buffer) {
      for (int index = buffer.position(); index < buffer.limit(); index++) {
        byte next = buffer.get(index);
        if (next == '\n' && isLineEmpty) {
          fieldCount = 0;
          break;
        }
        if (next == '\n' && ++fieldCount > MAX_FIELD_COUNT) {
          throw new HttpException.RuntimeException(HttpStatus.REQUEST_HEADER_FIELDS_TOO_LARGE_431);
        }
        isLineEmpty = next == '\n' || (next == '\r' && isLineEmpty);
      }
      return super.parseFields(buffer);
    }
  }
}
