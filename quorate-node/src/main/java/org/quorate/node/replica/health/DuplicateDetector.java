package org.quorate.node.replica.health;

import com.google.protobuf.ByteString;
import java.util.Map;
import org.quorate.protocol.BoundedMap;

/** Notices two processes with one identity, whose incarnations alternate in heartbeats. */
final class DuplicateDetector {
  private static final int MAX_PEER_COUNT = 1_024;
  private static final long MEMORY_MILLIS = 5_000;

  private static final class History {
    long incarnation;
    long previousIncarnation;
    long alternationMillis = Long.MIN_VALUE / 2;
  }

  private final Map<ByteString, History> historiesByKey = new BoundedMap<>(MAX_PEER_COUNT);

  /** Records a heartbeat, and returns whether {@code publicKey} has alternated recently. */
  boolean addHeartbeat(ByteString publicKey, long incarnation, long nowMillis) {
    History history = historiesByKey.computeIfAbsent(publicKey, unused -> new History());
    if (incarnation != history.incarnation) {
      if (incarnation == history.previousIncarnation) {
        history.alternationMillis = nowMillis;
      }
      history.previousIncarnation = history.incarnation;
      history.incarnation = incarnation;
    }
    return nowMillis - history.alternationMillis < MEMORY_MILLIS;
  }
}
