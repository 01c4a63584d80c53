package org.quorate.node.replica.handoff;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.google.common.net.InetAddresses;
import com.google.protobuf.ByteString;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.node.replica.handoff.Candidate.Health;
import org.quorate.node.replica.handoff.Candidate.Room;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Zones;

/** Applies the selection to seeded random networks until it is stable, and checks every step. */
class OwnerSelectionTest {
  private static final int NETWORK_COUNT = 5_000;
  private static final int MAX_STEP_COUNT = 12;
  private static final long PROVEN_MILLIS = 1_000;

  @Test
  void reachesLimitsWheneverSomeChoiceOfOwnersDoes() {
    for (int seed = 0; seed < NETWORK_COUNT; seed++) {
      List<Candidate> peers = drawNetwork(new Random(seed), /* hasFaults= */ false);

      List<Candidate> owners = runHandoffs(seed, peers);

      if (!isWithinLimits(owners)) {
        assertThat(Sets.combinations(new LinkedHashSet<>(peers), owners.size()))
            .as("seed %s", seed)
            .noneMatch(OwnerSelectionTest::isWithinLimits);
      }
    }
  }

  @Test
  void keepsInvariantsWithFailedFullAndLeavingOwners() {
    for (int seed = 0; seed < 2 * NETWORK_COUNT; seed++) {
      runHandoffs(seed, drawNetwork(new Random(seed), /* hasFaults= */ true));
    }
  }

  @Test
  void closestPeerIsOwnerWheneverLimitsPermitThat() {
    for (int seed = 0; seed < NETWORK_COUNT; seed++) {
      List<Candidate> peers = drawNetwork(new Random(seed), /* hasFaults= */ false);
      peers.replaceAll(OwnerSelectionTest::createProvenPeer);
      Candidate closest = Collections.min(peers, Comparator.comparingLong(Candidate::distance));

      List<Candidate> owners = runHandoffs(seed, peers);

      if (owners.size() > 1 && owners.stream().noneMatch(owner -> owner.peer() == closest.peer())) {
        assertThat(Sets.combinations(new LinkedHashSet<>(peers), owners.size()))
            .as("seed %s", seed)
            .noneMatch(choice -> choice.contains(closest) && isWithinLimits(choice));
      }
    }
  }

  @Test
  void onlyClosestPeerDisplacesOwnerAmongSixteenClosest() {
    List<Candidate> peers = createAddressZones(/* isOutsiderFull= */ false, 20);
    Set<Long> ownerRanks = Set.of(3L, 5L, 8L, 9L, 15L, 16L, 19L);
    peers.replaceAll(peer -> copyPeer(peer, Health.LIVE, ownerRanks.contains(peer.distance())));

    assertThat(runHandoffs(/* seed= */ 1, peers))
        .extracting(Candidate::distance)
        .containsExactly(0L, 1L, 3L, 5L, 8L, 9L, 15L);
  }

  @Test
  void replacesSlowOwnersOneAtATimeEvenByFullPeers() {
    List<Candidate> peers = createAddressZones(/* isOutsiderFull= */ false, 12);
    peers.replaceAll(peer -> peer.withRoom(peer.distance() < 3 ? Room.SLOW : Room.FULL));

    assertThat(new OwnerSelection(peers, PROVEN_MILLIS, peers.size()).selectOwners(0))
        .filteredOn(Candidate::isSlow)
        .hasSize(2);
    assertThat(runHandoffs(0, peers)).noneMatch(Candidate::isSlow);
  }

  @Test
  void takesZoneFromAddress() {
    List<Candidate> peers = createAddressZones(/* isOutsiderFull= */ false, 9, 2, 2);

    assertThat(countLargestGroup(runHandoffs(0, peers), Candidate::getZoneId)).isEqualTo(3);
  }

  @Test
  void exceedsShareForZoneOfAddressOnlyIfThatEndsMajority() {
    assertThat(runHandoffs(0, createAddressZones(/* isOutsiderFull= */ true, 9, 2, 2)))
        .anyMatch(Candidate::isFull);
    assertThat(runHandoffs(0, createAddressZones(/* isOutsiderFull= */ true, 9, 2)))
        .noneMatch(Candidate::isFull);
  }

  @Test
  void leavingOwnerGivesNoZoneOfAddressMajority() {
    List<Candidate> peers =
        new ArrayList<>(createAddressZones(/* isOutsiderFull= */ false, 1, 3, 4));
    peers.set(0, copyPeer(peers.get(0), Health.LEAVING, /* isOwner= */ true));

    assertThat(runHandoffs(0, peers)).contains(peers.get(0));
  }

  /** Returns the owners that no further handoff changes. */
  private static List<Candidate> runHandoffs(int seed, List<Candidate> initialPeers) {
    List<Candidate> peers = initialPeers;
    // In a large network, owners stay although closer peers exist.
    int nodeCount = seed % 2 == 0 ? peers.size() : 1_000;
    for (int step = 0; step < MAX_STEP_COUNT; step++) {
      List<Candidate> owners = peers.stream().filter(Candidate::isOwner).toList();
      List<Candidate> next =
          new OwnerSelection(peers, PROVEN_MILLIS, nodeCount).selectOwners(Long.MAX_VALUE);
      checkStep("seed " + seed + ", step " + step, owners, next);
      if (next.size() == owners.size() && next.containsAll(owners)) {
        return owners;
      }
      peers =
          peers.stream()
              .filter(peer -> peer.isLive() || next.contains(peer))
              .map(peer -> copyPeer(peer, peer.health(), next.contains(peer)))
              .toList();
    }
    throw new AssertionError(
        "seed " + seed + " still changes owners after " + MAX_STEP_COUNT + " steps");
  }

  private static void checkStep(String name, List<Candidate> owners, List<Candidate> next) {
    assertThat(next.size() - owners.size()).as(name).isIn(-2, 0, 2);
    assertThat(next.size()).as(name).isIn(1, 3, 5, 7).isEqualTo(Candidate.countMachines(next));
    if (owners.size() > 1) {
      assertThat(next)
          .as(name)
          .filteredOn(peer -> !peer.isOwner())
          .hasSizeLessThanOrEqualTo(next.size() / 2);
    }
    if (!hasVolunteerMajority(owners)) {
      assertThat(hasVolunteerMajority(next)).as(name).isFalse();
    }
    boolean isPlanned =
        owners.stream().allMatch(owner -> owner.isLive() || owner.health() == Health.LEAVING);
    if (isPlanned && !hasVolunteerMajority(owners)) {
      assertThat(next).as(name).hasSizeGreaterThanOrEqualTo(owners.size());
    }
    if (isPlanned && isWithinLimits(owners) && next.size() == owners.size()) {
      assertThat(isWithinLimits(next)).as(name).isTrue();
    }
    if (owners.stream().noneMatch(owner -> owner.health() == Health.LEAVING_UNCONDITIONALLY)) {
      assertThat(next).as(name).hasSizeGreaterThanOrEqualTo(Math.min(3, owners.size()));
    }
  }

  private static boolean isWithinLimits(Collection<Candidate> owners) {
    return !hasVolunteerMajority(owners)
        && countLargestGroup(owners, Candidate::machineId) == 1
        && countLargestGroup(owners, Candidate::getZoneId) <= owners.size() / 2;
  }

  private static boolean hasVolunteerMajority(Collection<Candidate> owners) {
    return owners.stream().filter(Candidate::isVolunteer).count() > owners.size() / 2;
  }

  private static long countLargestGroup(
      Collection<Candidate> peers, Function<Candidate, Long> getGroup) {
    return peers.stream()
        .collect(Collectors.groupingBy(getGroup, Collectors.counting()))
        .values()
        .stream()
        .reduce(0L, Math::max);
  }

  private static List<Candidate> drawNetwork(Random random, boolean hasFaults) {
    int ownerCount = 1 + 2 * random.nextInt(4);
    int machineCount = ownerCount + random.nextInt(6);
    int zoneCount = 1 + random.nextInt(5);
    double volunteerFraction = random.nextInt(4) / 5.0;
    List<Candidate> peers = new ArrayList<>();
    for (int index = 0; index < machineCount; index++) {
      boolean isOwner = index < ownerCount;
      boolean isVolunteer = random.nextDouble() < volunteerFraction;
      peers.add(
          new Candidate(
              createPeer(index, "10.0.0." + (hasFaults ? random.nextInt(4) : index)),
              /* incarnation= */ index,
              /* machineId= */ index,
              Zones.createPlacement(
                  "zone-" + random.nextInt(1 + random.nextInt(zoneCount)), isVolunteer),
              /* distance= */ random.nextLong(1L << 62),
              hasFaults && isOwner && random.nextInt(4) == 0
                  ? Health.values()[random.nextInt(Health.values().length)]
                  : Health.LIVE,
              isOwner,
              /* uptimeMillis= */ random.nextBoolean() && (hasFaults || !isVolunteer)
                  ? 0
                  : 2 * PROVEN_MILLIS,
              drawRoom(random, isOwner && index % 2 == 0),
              /* isNearDiskLimit= */ isOwner && random.nextInt(5) == 0));
    }
    if (random.nextBoolean()) {
      Candidate first = peers.get(random.nextInt(machineCount));
      peers.add(
          new Candidate(
              createPeer(machineCount, first.peer().address().getHostString()),
              machineCount,
              first.machineId(),
              first.placement(),
              random.nextLong(1L << 62),
              Health.LIVE,
              /* isOwner= */ false,
              first.uptimeMillis(),
              Room.AVAILABLE,
              /* isNearDiskLimit= */ false));
    }
    return peers;
  }

  private static Room drawRoom(Random random, boolean maybeSlow) {
    if (random.nextInt(5) > 0) {
      return Room.AVAILABLE;
    }
    return maybeSlow ? Room.SLOW : Room.FULL;
  }

  /** Returns {@code peer} as one that is neither a newcomer nor slow. */
  private static Candidate createProvenPeer(Candidate peer) {
    return new Candidate(
        peer.peer(),
        peer.incarnation(),
        peer.machineId(),
        peer.placement(),
        peer.distance(),
        peer.health(),
        peer.isOwner(),
        PROVEN_MILLIS,
        peer.isSlow() ? Room.FULL : peer.room(),
        peer.isNearDiskLimit());
  }

  /** Returns nodes without named zones, of which the 7 closest are the owners. */
  private static List<Candidate> createAddressZones(boolean isOutsiderFull, int... nodeCounts) {
    List<Candidate> peers = new ArrayList<>();
    for (int zone = 0; zone < nodeCounts.length; zone++) {
      for (int index : IntStream.range(peers.size(), peers.size() + nodeCounts[zone]).toArray()) {
        peers.add(
            new Candidate(
                createPeer(index, "10." + zone + "." + index + ".1"),
                index,
                index,
                Zones.createPlacement("", /* isVolunteer= */ false),
                index,
                Health.LIVE,
                /* isOwner= */ index < 7,
                PROVEN_MILLIS,
                isOutsiderFull && zone > 0 ? Room.FULL : Room.AVAILABLE,
                /* isNearDiskLimit= */ false));
      }
    }
    return peers;
  }

  private static Peer createPeer(int index, String address) {
    return new Peer(
        ByteString.copyFromUtf8(("%0" + Peer.KEY_BYTES + "d").formatted(index)),
        new InetSocketAddress(InetAddresses.forString(address), 7000 + index));
  }

  private static Candidate copyPeer(Candidate peer, Health health, boolean isOwner) {
    return new Candidate(
        peer.peer(),
        peer.incarnation(),
        peer.machineId(),
        peer.placement(),
        peer.distance(),
        health,
        isOwner,
        peer.uptimeMillis(),
        peer.room(),
        peer.isNearDiskLimit());
  }
}
