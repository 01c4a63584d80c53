package org.quorate.node.record;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.HashMap;
import java.util.Map;
import org.quorate.node.owner.OwnerContext;
import org.quorate.node.replica.Replica;
import org.quorate.protocol.IdScope;
import org.quorate.protocol.NetworkClock;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.VersionFloors;
import org.quorate.protocol.transaction.origin.ForeignIds;
import org.quorate.protocol.wire.ImportReply;
import org.quorate.protocol.wire.ImportRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.Route;

/** An owner's part before an import: it has the watermark raised, and reports foreign outcomes. */
public final class ImportService {
  private final OwnerContext context;
  private final ForeignIds foreignIds;
  private final Map<RoleId, ForeignOutcomeScan> scans = new HashMap<>();

  /** Creates a service with no scan. */
  public ImportService(OwnerContext context, IdScope idScope) {
    this.context = context;
    this.foreignIds = new ForeignIds(idScope);
    context.replicas().addListener(replica -> scans.remove(replica.getId()));
  }

  /** Starts what an {@link ImportRequest} asks for, and answers whether that is done. */
  public void handleRequest(Peer sender, Message message) {
    ImportRequest request = message.getImportRequest();
    checkArgument(Shards.isValid(request.getShard()), "invalid shard %s", request.getShard());
    Replica replica = context.replicas().findActiveReplica(Shards.getStart(request.getShard()));
    if (replica == null || !Shards.containsShard(replica.getShard(), request.getShard())) {
      return;
    }
    NetworkClock clock = context.peer().clock();
    clock.raiseIdFloor(request.getExportMillis());
    // A watermark never falls, so one client's clock must not put it into the future.
    if (request.getWatermarkMillis() <= clock.getIdMillis()) {
      replica.getHandoff().requestImportWatermark(request.getWatermarkMillis());
    }
    Route route = replica.getRoute().wire();
    Route extendedRoute = VersionFloors.addEarlierFloors(route, request.getExportedFloorsList());
    boolean listsFloors = extendedRoute.equals(route);
    if (!listsFloors) {
      replica.getHandoff().requestEarlierFloors(extendedRoute.getEarlierVersionFloorsList());
    }
    ImportReply.Builder reply =
        ImportReply.newBuilder()
            .setVoter(replica.getVoter())
            .setIsReady(
                listsFloors && replica.getImportWatermarkMillis() >= request.getWatermarkMillis());
    if (reply.getIsReady() && request.getChecksForeignOutcomes()) {
      ForeignOutcomeScan scan =
          scans.computeIfAbsent(
              replica.getId(), id -> new ForeignOutcomeScan(context, replica, foreignIds));
      scan.startIfPossible();
      reply.setForeignId(scan.getForeignId()).setIsReady(scan.hasFoundNone());
    }
    context.peer().sendReply(sender, message, Message.newBuilder().setImportReply(reply));
  }
}
