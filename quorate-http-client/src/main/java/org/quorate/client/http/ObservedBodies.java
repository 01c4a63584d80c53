package org.quorate.client.http;

import java.io.IOException;
import okhttp3.MediaType;
import okhttp3.RequestBody;
import okhttp3.Response;
import okhttp3.ResponseBody;
import okio.Buffer;
import okio.BufferedSink;
import okio.ForwardingSink;
import okio.ForwardingSource;
import okio.Okio;
import okio.Source;
import org.jspecify.annotations.Nullable;

/** Reports the progress of the bodies of requests and responses. */
final class ObservedBodies {
  private static final long MAX_WRITE_BYTES = 8_192;

  private ObservedBodies() {}

  /** Runs {@code onBytes} now and after each read of the body, and {@code onClose} at its close. */
  static Response observeResponse(Response response, Runnable onBytes, Runnable onClose) {
    onBytes.run();
    ResponseBody body = response.body();
    Source source =
        new ForwardingSource(body.source()) {
          @Override
          public long read(Buffer sink, long maxByteCount) throws IOException {
            long byteCount = super.read(sink, maxByteCount);
            onBytes.run();
            return byteCount;
          }

          @Override
          public void close() throws IOException {
            onClose.run();
            super.close();
          }
        };
    return response
        .newBuilder()
        .body(ResponseBody.create(Okio.buffer(source), body.contentType(), body.contentLength()))
        .build();
  }

  /** Runs {@code onBytes} whenever the connection has accepted a part of {@code body}. */
  static RequestBody observeRequest(RequestBody body, Runnable onBytes) {
    return new RequestBody() {
      @Override
      public @Nullable MediaType contentType() {
        return body.contentType();
      }

      @Override
      public long contentLength() throws IOException {
        return body.contentLength();
      }

      @Override
      public void writeTo(BufferedSink sink) throws IOException {
        BufferedSink observed =
            Okio.buffer(
                new ForwardingSink(sink) {
                  @Override
                  public void write(Buffer source, long byteCount) throws IOException {
                    for (long rest = byteCount; rest > 0; rest -= MAX_WRITE_BYTES) {
                      super.write(source, Math.min(rest, MAX_WRITE_BYTES));
                      onBytes.run();
                    }
                  }
                });
        body.writeTo(observed);
        observed.emit();
      }
    };
  }
}
