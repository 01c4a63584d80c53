package org.quorate.transport;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Timer;

/** The connections of one endpoint, bounded by count and by idle time. */
final class ConnectionTable {
  static final int MAX_CONNECTIONS = 8_192;

  /** Exceeds the reply window, a transfer's timeout and the longest heartbeat interval. */
  private static final long IDLE_TIMEOUT_MILLIS = 16_000;

  private static final long SWEEP_INTERVAL_MILLIS = 4_000;

  /** A session is replaced long before its sequence number could overflow. */
  private static final int MAX_SEQUENCE = 3 << 29;

  /** Sessions with equal IDs share no nonce unless their sequence numbers overlap too. */
  private static final int FIRST_SEQUENCE_LIMIT = 1 << 30;

  private final TransportContext context;
  private final KeyRing keyRing;
  private final Consumer<Connection> onRemoved;
  private final Map<Peer, Connection> byPeer = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<Integer, Connection> byLocalId = new HashMap<>();
  private final Map<ByteString, Connection> lastValidatedByKey = new HashMap<>();
  private Timer sweepTimer = Timer.NONE;

  ConnectionTable(TransportContext context, KeyRing keyRing, Consumer<Connection> onRemoved) {
    this.context = context;
    this.keyRing = keyRing;
    this.onRemoved = onRemoved;
  }

  @Nullable Connection findByLocalId(int localId) {
    return byLocalId.get(localId);
  }

  /** Returns the connection with {@code remote}, if any, and marks it as used. */
  @Nullable Connection findByPeer(Peer remote, long nowMillis) {
    Connection connection = byPeer.get(remote);
    if (connection == null) {
      return null;
    }
    if (connection.nextSequence >= MAX_SEQUENCE) {
      removeConnection(connection);
      return null;
    }
    connection.lastUsedMillis = nowMillis;
    return connection;
  }

  /** Returns the connection with {@code remote}, or null if its public key is invalid. */
  @Nullable Connection findOrCreate(Peer remote, long nowMillis) {
    Connection connection = findByPeer(remote, nowMillis);
    if (connection != null) {
      return connection;
    }
    Pairing pairing = keyRing.getPairing(remote.publicKey(), /* remoteInstanceId= */ 0);
    return pairing == null
        ? null
        : createConnection(remote, pairing, /* outbound= */ true, nowMillis);
  }

  /** Adds the connection with {@code remote}, which has none. */
  Connection createConnection(Peer remote, Pairing pairing, boolean outbound, long nowMillis) {
    if (byPeer.size() >= MAX_CONNECTIONS) {
      removeConnection(getLeastRecentlyUsed());
    }
    long sessionId = context.random().nextLong();
    while (byLocalId.containsKey((int) sessionId)) {
      sessionId = context.random().nextLong();
    }
    boolean initiatedLocally =
        outbound || byPeer.containsKey(new Peer(Peer.UNKNOWN_KEY, remote.address()));
    long rate = context.options().datagramsPerSecondPerSender();
    Connection connection =
        new Connection(
            remote, pairing, sessionId, initiatedLocally, new TokenBucket(rate, rate, nowMillis));
    connection.nextSequence =
        context.random().nextInt(FIRST_SEQUENCE_LIMIT) & -ReplayWindow.SEQUENCE_COUNT;
    connection.lastUsedMillis = nowMillis;
    byPeer.put(remote, connection);
    byLocalId.put(connection.getLocalId(), connection);
    scheduleSweep();
    return connection;
  }

  void recordValidated(Connection connection) {
    lastValidatedByKey.put(connection.remote.publicKey(), connection);
  }

  /** Returns whether the key of {@code connection} is active at another, validated address. */
  boolean isActiveElsewhere(Connection connection, long nowMillis) {
    Connection other = lastValidatedByKey.get(connection.remote.publicKey());
    return other != null && !other.equals(connection) && other.wasHeardRecently(nowMillis);
  }

  void resetLocalAddress() {
    byPeer.values().forEach(Connection::resetLocalAddress);
  }

  void close() {
    sweepTimer.cancel();
    while (!byPeer.isEmpty()) {
      removeConnection(getLeastRecentlyUsed());
    }
  }

  private void scheduleSweep() {
    if (sweepTimer == Timer.NONE && !byPeer.isEmpty()) {
      sweepTimer = context.scheduler().schedule(SWEEP_INTERVAL_MILLIS, this::removeIdle);
    }
  }

  private void removeIdle() {
    sweepTimer = Timer.NONE;
    long cutoffMillis = context.getNowMillis() - IDLE_TIMEOUT_MILLIS;
    while (!byPeer.isEmpty() && getLeastRecentlyUsed().lastUsedMillis <= cutoffMillis) {
      removeConnection(getLeastRecentlyUsed());
    }
    scheduleSweep();
  }

  private Connection getLeastRecentlyUsed() {
    return byPeer.values().iterator().next();
  }

  void removeConnection(Connection connection) {
    keyRing.retainPairing(connection.pairing);
    byPeer.remove(connection.remote);
    byLocalId.remove(connection.getLocalId());
    lastValidatedByKey.remove(connection.remote.publicKey(), connection);
    onRemoved.accept(connection);
  }
}
