package org.quorate.testkit.scenario;

import com.google.common.collect.Iterables;
import java.util.List;
import org.quorate.node.state.NodeStore;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Resumption;
import org.quorate.protocol.wire.RoleState;
import org.quorate.protocol.wire.Route;
import org.quorate.testkit.simulation.SimulatedNode;

/** Gives stores a history of restarts that would take too long to simulate. */
final class StoredResumptions {
  private StoredResumptions() {}

  /** Stops {@code owners}, and adds {@code count} resumptions to their {@code configuration}. */
  static void addResumptions(List<SimulatedNode> owners, Configuration configuration, int count) {
    Route first = configuration.getRoute();
    Route route = first;
    long clockMillis = Iterables.getLast(first.getResumptionsList()).getClockMillis();
    for (int index = 0; index < count; index++) {
      route =
          Branches.addResumption(
              route.toBuilder().setEpoch(route.getEpoch() + 1).build(),
              Resumption.newBuilder()
                  .setEpoch(route.getEpoch())
                  .setClockMillis(clockMillis)
                  .build());
    }
    for (SimulatedNode owner : owners) {
      NodeStore store = new NodeStore(owner.getStorage(), () -> 0);
      store.delete(NodeStore.Table.ROLES.createKey(first.getShard(), first.getEpoch()));
      store.putMessage(
          NodeStore.Table.ROLES.createKey(route.getShard(), route.getEpoch()),
          RoleState.newBuilder()
              .setConfiguration(configuration.toBuilder().setRoute(route))
              .setActivated(true)
              .build());
      store.sync(() -> {});
      owner.rollBackDisk(owner.getStorage().captureSyncedImage());
    }
  }
}
