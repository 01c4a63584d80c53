package org.quorate.cli;

import java.util.List;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.Logger;

/** Sends the process's log to standard error. SLF4J is bound to java.util.logging. */
final class Logs {
  // The log manager holds loggers weakly, and would forget their levels.
  private static final Logger JETTY_LOGGER = Logger.getLogger("org.eclipse.jetty");
  private static final List<Logger> REQUEST_PARSER_LOGGERS =
      List.of(
          Logger.getLogger("org.eclipse.jetty.http"),
          Logger.getLogger("org.eclipse.jetty.util.HostPort"));
  private static final Logger NODE_LOGGER = Logger.getLogger("org.quorate.node");

  private Logs() {}

  /** Replaces the log's handler with one that writes {@code format}. */
  static void setFormat(LogFormat format) {
    Logger root = Logger.getLogger("");
    for (Handler handler : root.getHandlers()) {
      root.removeHandler(handler);
    }
    root.addHandler(new StandardErrorHandler(format));
    JETTY_LOGGER.setLevel(Level.WARNING);
    // These warn about each malformed request, and quote it. Its response has the cause.
    REQUEST_PARSER_LOGGERS.forEach(logger -> logger.setLevel(Level.SEVERE));
  }

  /** Drops the records of nodes in this process below {@code level}. */
  static void setNodeLevel(Level level) {
    NODE_LOGGER.setLevel(level);
  }
}
