package org.quorate.cli;

/** Runs an action if a signal ends the process before {@link #close}. */
final class ShutdownHook implements AutoCloseable {
  private final Thread thread;

  ShutdownHook(Runnable action) {
    thread = new Thread(action);
    Runtime.getRuntime().addShutdownHook(thread);
  }

  @Override
  public void close() {
    try {
      Runtime.getRuntime().removeShutdownHook(thread);
    } catch (IllegalStateException exception) {
      // The shutdown has begun, so the action is already running.
    }
  }
}
