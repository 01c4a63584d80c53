package org.quorate.node.replica;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.routing.FormerOwners;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Resumption;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.Successors;

/** Checks, look-ups and derived fields of configurations. */
public final class Configurations {
  private Configurations() {}

  public static RoleId getRoleId(Configuration configuration) {
    return Branches.getRoleId(configuration.getRoute());
  }

  /**
   * Returns {@code planned} with the fields that R7 derives from their predecessor {@code replica}.
   *
   * @param resumption null unless a resumed owner is among those that promised the ballot
   * @param nowMillis the network time
   */
  public static Successors completeSuccessors(
      Replica replica, Successors planned, @Nullable Resumption resumption, long nowMillis) {
    Configuration predecessor = replica.getConfiguration();
    Successors.Builder successors = Successors.newBuilder();
    for (Configuration configuration : planned.getConfigurationsList()) {
      Route route =
          resumption == null
              ? configuration.getRoute()
              : Branches.addResumption(configuration.getRoute(), resumption).toBuilder()
                  .setResumptionMillis(nowMillis)
                  .build();
      successors.addConfigurations(
          configuration.toBuilder()
              .setRoute(route)
              .setResumptionMillis(
                  Math.max(predecessor.getResumptionMillis(), resumption == null ? 0 : nowMillis))
              .clearParticipants()
              .setAwaitsOwners(predecessor.getAwaitsOwners() && route.getOwnersCount() == 1)
              .setAwaitsAdoptionCheck(
                  configuration.getAwaitsAdoptionCheck()
                      || (resumption != null
                          && resumption.getStartsGeneration()
                          && replica.getShard() != Shards.ROOT))
              .clearFormerOwners()
              .addAllFormerOwners(FormerOwners.listFormerOwners(predecessor, route)));
    }
    return successors.build();
  }

  /** Returns the index of {@code peer}'s key among {@code owners}, or -1. */
  public static int findOwnerIndex(List<Peer> owners, Peer peer) {
    for (int index = 0; index < owners.size(); index++) {
      if (owners.get(index).publicKey().equals(peer.publicKey())) {
        return index;
      }
    }
    return -1;
  }

  /**
   * Returns the owners of {@code configuration}.
   *
   * @throws IllegalArgumentException if it is malformed
   */
  public static List<Peer> decodeOwners(Configuration configuration) {
    List<Peer> owners = ShardRoute.decode(configuration.getRoute()).owners();
    checkArgument(
        configuration.getIncarnationsCount() == owners.size(),
        "%s incarnations for %s owners",
        configuration.getIncarnationsCount(),
        owners.size());
    return owners;
  }

  /**
   * Checks that {@code successors} cover exactly the shard of {@code predecessor}, in later epochs.
   *
   * @throws IllegalArgumentException if they do not
   */
  public static void checkSuccessors(Configuration predecessor, Successors successors) {
    int count = successors.getConfigurationsCount();
    checkArgument(count == 1 || count == 2, "invalid successor count %s", count);
    for (int index = 0; index < count; index++) {
      Configuration successor = successors.getConfigurations(index);
      decodeOwners(successor);
      checkArgument(
          successor.getRoute().getShard() == predecessor.getRoute().getShard() * count + index
              && successor.getRoute().getEpoch() > predecessor.getRoute().getEpoch(),
          "successor %s does not follow its predecessor",
          index);
    }
  }
}
