package org.quorate.cli;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import sun.misc.Signal;

/**
 * The signals that stop a JVM, as a future. Unlike a shutdown hook, it lets a command set its exit
 * code.
 */
final class StopSignal {
  /** Windows has no SIGHUP. The JVM keeps ignoring a signal that {@code nohup} has disabled. */
  private static final List<String> SIGNAL_NAMES =
      System.getProperty("os.name").startsWith("Windows")
          ? List.of("INT", "TERM")
          : List.of("INT", "TERM", "HUP");

  private StopSignal() {}

  /** Replaces the JVM's handlers, and returns a future of the first signal's name. */
  static CompletableFuture<String> installHandlers() {
    CompletableFuture<String> signalName = new CompletableFuture<>();
    for (String name : SIGNAL_NAMES) {
      Signal.handle(new Signal(name), signal -> signalName.complete("SIG" + name));
    }
    return signalName;
  }

  /**
   * Like {@link #installHandlers()}, and exits with an error if the process still runs {@code
   * exitTimeout} after the signal, as when a full pipe or a hung disk blocks it.
   */
  static CompletableFuture<String> installHandlers(Duration exitTimeout) {
    CompletableFuture<String> signalName = installHandlers();
    var unused =
        signalName.thenRunAsync(
            () -> System.exit(ExitCodes.ERROR),
            CompletableFuture.delayedExecutor(exitTimeout.toMillis(), TimeUnit.MILLISECONDS));
    return signalName;
  }
}
