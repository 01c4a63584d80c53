package org.quorate.client;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Bounds a caller's wait for the state directory's disk, which may hang. */
final class DiskWait {
  /** A healthy disk gets this long, however little remains of a call's timeout. */
  private static final long MIN_WAIT_MILLIS = 2_000;

  private DiskWait() {}

  /** Waits for {@code task} without interruption, and rethrows its exception. */
  static void waitForDisk(CompletableFuture<?> task, long timeoutMillis, Path path)
      throws IOException {
    long waitMillis = Math.max(timeoutMillis, MIN_WAIT_MILLIS);
    try {
      Uninterruptibles.getUninterruptibly(task, waitMillis, TimeUnit.MILLISECONDS);
    } catch (TimeoutException exception) {
      throw new IOException(
          "the disk of " + path + " did not answer within " + waitMillis + " ms", exception);
    } catch (ExecutionException exception) {
      if (exception.getCause() instanceof UncheckedIOException failure) {
        throw requireNonNull(failure.getCause());
      }
      Throwables.throwIfUnchecked(requireNonNull(exception.getCause()));
      throw new IOException(exception.getCause());
    }
  }
}
