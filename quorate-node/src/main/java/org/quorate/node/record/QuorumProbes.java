package org.quorate.node.record;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.quorate.node.owner.OwnerContext;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.RouteCache;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.read.CommittedRead;

/** Tells whether a shard has a quorum. Concurrent questions about one shard share a read (R11). */
final class QuorumProbes {
  private static final long TIMEOUT_MILLIS = 2_500;

  /** Owners that still copy outcomes answer for records, and not for receipts. */
  private record ProbeId(long shard, boolean readsReceipt) {}

  private final OwnerContext context;
  private final ListMultimap<ProbeId, Consumer<Boolean>> callbacks = ArrayListMultimap.create();

  QuorumProbes(OwnerContext context) {
    this.context = context;
  }

  /** Passes, in a later task, whether a quorum of the shard of {@code key} has answered in time. */
  void probeShard(ByteString key, Consumer<Boolean> callback) {
    long position = context.rows().getPosition(key);
    RouteCache routes = context.peer().routes();
    ShardRoute route = routes.findRoute(position);
    long shard =
        route != null ? route.getShard() : Shards.getShardAt(position, routes.getMaxDepth());
    ProbeId id = new ProbeId(shard, Keys.isReceiptKey(key));
    callbacks.put(id, callback);
    if (callbacks.get(id).size() == 1) {
      new Probe(id).start(key);
    }
  }

  private final class Probe {
    private final ProbeId id;
    private Timer read = Timer.NONE;
    private Timer timeout = Timer.NONE;

    Probe(ProbeId id) {
      this.id = id;
    }

    void start(ByteString key) {
      timeout = context.scheduleAfterBacklog(TIMEOUT_MILLIS, () -> finishProbe(false));
      CommittedRead call =
          CommittedRead.verifyApplied(context.peer(), ImmutableMap.of(key, 0L), this::finishProbe);
      read = call::close;
      call.sendDuplicates();
    }

    private void finishProbe(boolean hasQuorum) {
      read.cancel();
      timeout.cancel();
      callbacks.removeAll(id).forEach(callback -> callback.accept(hasQuorum));
    }
  }
}
