package org.quorate.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.quorate.node.replica.restart.FoundingGate;
import org.quorate.protocol.files.DirectoryLock.LostLockException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the founding permit for one incarnation, and leaves a new one if that stops before it has
 * founded.
 */
final class FoundingPermitKeeper {
  private static final Logger LOGGER = LoggerFactory.getLogger(FoundingPermitKeeper.class);
  private static final long POLL_MILLIS = 1_000;

  private final NodeRuntime runtime;
  private final FoundingPermit permit;
  private final FoundingGate gate;
  private String loggedWarning = "";
  private boolean isStopped;

  FoundingPermitKeeper(NodeRuntime runtime, FoundingPermit permit, FoundingGate gate) {
    this.runtime = runtime;
    this.permit = permit;
    this.gate = gate;
  }

  void start() {
    runtime.getLoop().execute(this::pollPermit);
  }

  /** Called once the event loop has ended, so that no founding can follow. Idempotent. */
  void passPermitOn() {
    if (isStopped) {
      return;
    }
    isStopped = true;
    try {
      if (gate.mayFoundNetwork()) {
        runtime.verifyDirectoryLock();
        permit.writePermit();
      }
    } catch (IOException | UncheckedIOException | LostLockException exception) {
      LOGGER.warn("Cannot keep the founding permit for the next start: {}", exception.toString());
    }
  }

  private void pollPermit() {
    String warning = FoundingGate.MISSING_PERMIT_WARNING;
    try {
      if (permit.takePermit()) {
        gate.grantPermit();
      }
    } catch (IOException exception) {
      warning =
          "Cannot take the founding permit; run \"quorate found\" as the node's user: " + exception;
    }
    if (gate.awaitsPermit() && !warning.equals(loggedWarning)) {
      loggedWarning = warning;
      LOGGER.warn(warning);
    }
    // Even a surplus permit is taken, because it would stay valid in a snapshot.
    if (gate.awaitsPermit() || gate.mayFoundNetwork()) {
      runtime.getLoop().schedule(POLL_MILLIS, this::pollPermit);
    }
  }
}
