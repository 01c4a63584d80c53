package org.quorate.gateway.http;

import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.IteratingCallback;
import org.jspecify.annotations.Nullable;

/** A response that continues after its endpoint has returned, on no thread. Thread-safe. */
public final class ResponseStream {
  /** Supplies the body. It is asked for a part only once the previous one has been written. */
  public interface Source {
    /** Returns the chunks of the next part without blocking, or null if there is none now. */
    @Nullable Iterator<byte[]> pollPart();
  }

  private final CompletableFuture<@Nullable Void> completion = new CompletableFuture<>();
  private final IteratingCallback writer;
  private volatile boolean isFinishing;

  ResponseStream(Response response, ConnectionDeadlines deadlines, Source source) {
    Connection connection = response.getRequest().getConnectionMetaData().getConnection();
    writer =
        new IteratingCallback() {
          private @Nullable Iterator<byte[]> chunks;

          @Override
          protected Action process() {
            boolean wasFinishing = isFinishing;
            if (chunks == null || !chunks.hasNext()) {
              chunks = source.pollPart();
              if (chunks == null) {
                deadlines.cancelDeadline(connection);
                return wasFinishing ? Action.SUCCEEDED : Action.IDLE;
              }
              deadlines.startDeadline(connection);
            }
            response.write(/* last= */ false, ByteBuffer.wrap(chunks.next()), this);
            return Action.SCHEDULED;
          }

          @Override
          protected void onCompleteSuccess() {
            completion.complete(null);
          }

          @Override
          protected void onCompleteFailure(Throwable cause) {
            completion.completeExceptionally(cause);
          }
        };
  }

  /** Writes the parts that the source has. */
  public void writeParts() {
    writer.iterate();
  }

  /** Writes the parts that the source has, and then ends the response. */
  public void finishResponse() {
    isFinishing = true;
    writer.iterate();
  }

  /** Closes the connection. */
  public void abortResponse() {
    writer.abort(new EofException("the stream was aborted"));
  }

  CompletableFuture<@Nullable Void> getCompletion() {
    return completion;
  }
}
