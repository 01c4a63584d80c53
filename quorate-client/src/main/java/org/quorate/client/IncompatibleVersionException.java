package org.quorate.client;

import org.quorate.transport.VersionMismatch;

/**
 * Only nodes of another wire version have answered. The call has committed nothing; a transaction
 * that had already sent its writes is {@code Unknown} instead. The client works again once a node
 * of its own version answers.
 */
public final class IncompatibleVersionException extends UnavailableException {
  private static final long serialVersionUID = 1;

  private final int localWireVersion;
  private final int remoteWireVersion;

  IncompatibleVersionException(VersionMismatch mismatch) {
    super("no node of this wire version answered. " + mismatch.formatDescription());
    localWireVersion = mismatch.localVersion();
    remoteWireVersion = mismatch.remoteVersion();
  }

  /** Returns the wire version of this library. */
  public int getLocalWireVersion() {
    return localWireVersion;
  }

  /** Returns the wire version of the node that answered last. */
  public int getRemoteWireVersion() {
    return remoteWireVersion;
  }
}
