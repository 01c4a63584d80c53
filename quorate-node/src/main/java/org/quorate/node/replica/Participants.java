package org.quorate.node.replica;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Machines;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Participant;
import org.quorate.protocol.wire.Resumption;
import org.quorate.protocol.wire.ResumptionTime;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.Route;

/**
 * Records which machines have run in a chain, and compares two chains that have resumed one epoch
 * (R7).
 *
 * <p>A machine that has run in both was rolled back or cloned, so it counts for neither. A
 * configuration is <i>independent</i> if a majority of its owners has run only in its own chain.
 * While restored and silent owners are a minority of the real chain, that chain is independent.
 *
 * <p>A fork of a restored or cloned majority can be the only independent chain. It has resumed
 * later than the network, so the later chain never prevails. Clocks only withhold a decision: with
 * a wrong one, both chains may stop.
 */
public final class Participants {
  /** A list of this length takes 500 bytes. */
  static final int MAX_PARTICIPANT_COUNT = 32;

  private static final int MAX_RESUMPTION_TIME_COUNT = 16;

  private Participants() {}

  /**
   * Returns whether {@code own} is independent of the conflicting {@code rival}, which is not, and
   * has not resumed after it.
   */
  public static boolean prevailsOver(Configuration own, Configuration rival) {
    Resumption resumption = Branches.findRivalResumption(own.getRoute(), rival.getRoute());
    return resumption != null
        && isIndependent(own, rival, resumption.getEpoch())
        && !isIndependent(rival, own, resumption.getEpoch())
        && findResumptionMillis(own, resumption.getEpoch())
            <= findResumptionMillis(rival, resumption.getEpoch());
  }

  /**
   * Returns the times of {@code predecessor}, and {@code nowMillis} if it has a {@code resumption}.
   */
  static List<ResumptionTime> listResumptionTimes(
      Configuration predecessor, @Nullable Resumption resumption, long nowMillis) {
    List<ResumptionTime> times = new ArrayList<>(predecessor.getResumptionTimesList());
    if (resumption != null) {
      times.add(
          ResumptionTime.newBuilder().setEpoch(resumption.getEpoch()).setMillis(nowMillis).build());
    }
    return times.subList(Math.max(0, times.size() - MAX_RESUMPTION_TIME_COUNT), times.size());
  }

  /** Returns 0 for a resumption that is older than the list, or than this release. */
  private static long findResumptionMillis(Configuration configuration, long epoch) {
    return configuration.getResumptionTimesList().stream()
        .filter(time -> time.getEpoch() == epoch)
        .mapToLong(ResumptionTime::getMillis)
        .findFirst()
        .orElse(0);
  }

  /** Returns the participants of {@code successor}, which the owner of {@code replica} proposes. */
  static List<Participant> listParticipants(Replica replica, Configuration successor) {
    List<Peer> runningOwners = new ArrayList<>(Configurations.decodeOwners(successor));
    runningOwners.removeIf(owner -> isAbsent(replica, owner));
    return addParticipants(
        replica.getConfiguration().getParticipantsList(), runningOwners, successor);
  }

  /**
   * Returns {@code earlier} with the {@code runningOwners} of {@code successor}. A full list keeps
   * those that have resumed an epoch longest, because every fork of that epoch needs one of them.
   */
  static List<Participant> addParticipants(
      List<Participant> earlier, List<Peer> runningOwners, Configuration successor) {
    Route route = successor.getRoute();
    if (route.getResumptionsCount() == 0) {
      return earlier;
    }
    long epoch = route.getEpoch();
    boolean isResumption =
        route.getResumptions(route.getResumptionsCount() - 1).getEpoch() == epoch - 1;
    Map<Long, Participant> participantsByPosition = new LinkedHashMap<>();
    earlier.forEach(entry -> participantsByPosition.put(entry.getPosition(), entry));
    for (Peer owner : runningOwners) {
      long position = Machines.getMachineId(successor, owner.computePosition());
      Participant known = participantsByPosition.get(position);
      participantsByPosition.put(
          position,
          Participant.newBuilder()
              .setPosition(position)
              .setLastEpoch(epoch)
              .setHasResumed(isResumption || (known != null && known.getHasResumed()))
              .build());
    }
    List<Participant> participants = new ArrayList<>(participantsByPosition.values());
    participants.sort(
        Comparator.comparing((Participant entry) -> entry.getLastEpoch() == epoch)
            .thenComparing(Participant::getHasResumed)
            .thenComparingLong(Participant::getLastEpoch)
            .reversed());
    return participants.subList(0, Math.min(participants.size(), MAX_PARTICIPANT_COUNT));
  }

  /** A new owner is not absent, because it has staged a copy. */
  private static boolean isAbsent(Replica replica, Peer owner) {
    int index = Configurations.findOwnerIndex(replica.getOwners(), owner);
    return index >= 0
        && index != replica.getOwnerIndex()
        && (replica.getViews().get(index).isFailed()
            || replica.getViews().get(index).phase == RolePhase.ROLE_ABSENT);
  }

  private static boolean isIndependent(Configuration own, Configuration rival, long commonEpoch) {
    List<Long> positions =
        new ArrayList<>(Lists.transform(Configurations.decodeOwners(own), Peer::computePosition));
    int quorumSize = Shards.getQuorumSize(positions.size());
    positions.removeIf(
        position -> {
          // Release 0.3.0 listed a sibling under its own position.
          List<Long> ids = ImmutableList.of(position, Machines.getMachineId(own, position));
          return !hasRunAfter(own, ids, commonEpoch) || hasRunAfter(rival, ids, commonEpoch);
        });
    return positions.size() >= quorumSize;
  }

  private static boolean hasRunAfter(Configuration configuration, List<Long> ids, long epoch) {
    return Iterables.any(
        configuration.getParticipantsList(),
        entry -> ids.contains(entry.getPosition()) && entry.getLastEpoch() > epoch);
  }
}
