package org.quorate.node.dht;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Resumption;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.RouteRequest;

@Tag("slow")
class RouteServiceTest {
  private static final long REQUEST_ID = 77;

  private final FakeOverlay overlay = FakeOverlay.createLocal(/* seed= */ 4);
  private final FakeNode server = overlay.startNetwork(200, 2_000);
  private final FakeNode client = overlay.liveNodes.get(1);

  /** A shard of depth 3 in the half of the key space that does not contain the server. */
  private final long remoteShard = Shards.getShardAt(server.position, 3) ^ 4;

  RouteServiceTest() {
    overlay.runFor(10_000);
  }

  @Test
  void resolvesRoutesAtAnyDepthFromColdCaches() {
    for (int depth : List.of(0, 2, 5, 8)) {
      List<Route> routes = overlay.assignShards(depth, /* epoch= */ depth + 1);
      for (int index = 0; index < 30; index++) {
        FakeNode node = overlay.chooseNode();
        long position = overlay.createPosition();
        overlay.<Boolean>awaitResult(
            callback -> node.getDht().resolveRoute(position, depth, () -> callback.accept(true)));

        assertThat(requireNonNull(node.routeCache.findRoute(position)).wire())
            .isEqualTo(routes.get((int) (position >>> (Shards.POSITION_BITS - depth))));
      }
    }
  }

  @Test
  void resolvesRouteWhoseKnownOwnersAreDead() {
    server.routeCache.addRoute(overlay.assignShard(remoteShard, 4));
    overlay.findClosestNodes(Shards.computePoint(remoteShard), 7).forEach(overlay::stopNode);
    Route expected = overlay.assignShard(remoteShard, 9);

    assertThat(requestRoutes(createRequest(remoteShard, 4), 3_000)).containsExactly(expected);
  }

  @Test
  void sharesConcurrentLookupsAndLimitsRepeats() {
    overlay.assignShard(remoteShard, 4);
    List<Integer> completedIndexes = new ArrayList<>();
    for (int index = 0; index < 1_000; index++) {
      int callIndex = index;
      server
          .getDht()
          .resolveRoute(Shards.getStart(remoteShard), 4, () -> completedIndexes.add(callIndex));
      overlay.runFor(1);
    }
    overlay.runFor(1_000);

    assertThat(completedIndexes).hasSize(1_000).doesNotHaveDuplicates();
    assertThat(overlay.sumCounter("dht_route_lookups")).isBetween(1L, 6L);
  }

  @Test
  void delegateLearnsEveryRoute() {
    List<Route> routes = overlay.assignShards(5, 6);

    server.getDht().recordDelegation();
    overlay.runFor(10_000);

    assertThat(requestRoutes(createRequest(routes), 2)).isEqualTo(routes);
  }

  @Test
  void answersAllTargetsInOneRoundTripAfterWarming() {
    List<Route> routes = overlay.assignShards(5, 6);
    assertThat(requestRoutes(createRequest(32, 0), 10_000)).containsExactly(routes.get(0));

    assertThat(requestRoutes(createRequest(routes), 2)).isEqualTo(routes);
    assertThat(client.unconsumedMessages).hasSize(1);
  }

  @Test
  @Tag("slow")
  void oneRequestStartsNoSweepInLargeNetwork() {
    FakeOverlay large = FakeOverlay.createLocal(/* seed= */ 4);
    large.startNetwork(1_200, 2_000);
    large.runFor(10_000);
    FakeNode crowded = findCrowdedNode(large);

    crowded.receiveMessage(
        large.liveNodes.get(0).peer,
        Message.newBuilder().setRouteRequest(createRequest(32, 0)).build());
    large.runFor(3_000);

    assertThat(large.sumCounter("dht_route_lookups")).isBetween(1L, 2L);
  }

  @Test
  void delegateInLargeNetworkGetsRouteFromInviteNodeInOneRoundTrip() {
    FakeOverlay large = FakeOverlay.createLocal(/* seed= */ 4);
    FakeNode inviteNode = large.startNetwork(1_200, 2_000);
    large.runFor(10_000);
    FakeNode delegate = findCrowdedNode(large);
    Route route = large.assignShard(Shards.getShardAt(delegate.position, 10) ^ 512, 11);
    inviteNode.routeCache.addRoute(route);
    long startMillis = large.getNowMillis();
    List<Long> delaysMillis = new ArrayList<>();

    delegate
        .getDht()
        .resolveDelegatedRoute(
            Shards.getStart(route.getShard()),
            0,
            () -> delaysMillis.add(large.getNowMillis() - startMillis));
    large.runFor(1_000);

    assertThat(delaysMillis).containsExactly(2L);
  }

  @Test
  void downloadsLargeMapFromOwnersAfterManyMisses() {
    FakeOverlay large = FakeOverlay.createLocal(/* seed= */ 4);
    FakeNode inviteNode = large.startNetwork(1_200, 2_000);
    large.runFor(10_000);
    List<Route> routes = large.assignShards(10, 11);
    FakeNode crowded = findCrowdedNode(large);
    RouteRequest.Builder request = createRequest(Collections.nCopies(512, routes.get(300)));

    crowded.receiveMessage(inviteNode.peer, Message.newBuilder().setRouteRequest(request).build());
    // The invite's node fills its own map meanwhile, so it is checked when the download ends.
    long deadlineMillis = large.getNowMillis() + 10_000;
    while (crowded.routeCache.countRoutes() < routes.size()
        && large.getNowMillis() < deadlineMillis) {
      large.runFor(100);
    }

    assertThat(crowded.routeCache.countRoutes()).isEqualTo(routes.size());
    assertThat(inviteNode.routeCache.countRoutes()).isLessThan(routes.size() / 4);
  }

  /** A node estimates the network's size from the density of its neighbors. */
  private static FakeNode findCrowdedNode(FakeOverlay large) {
    return Multimaps.index(large.liveNodes, node -> Shards.getShardAt(node.position, 9))
        .asMap()
        .values()
        .stream()
        .filter(nodes -> nodes.size() > Shards.OWNER_COUNT)
        .findFirst()
        .orElseThrow()
        .iterator()
        .next();
  }

  @Test
  void answersEveryTargetFromColdCache() {
    List<Route> routes = overlay.assignShards(7, 8);

    assertThat(requestRoutes(createRequest(routes), 5_000))
        .containsExactlyInAnyOrderElementsOf(routes);
  }

  @Test
  void refreshesOldRouteInBackgroundAndStopsWhenIdle() {
    overlay.assignShards(3, 4);
    Route first = requestRoutes(createRequest(remoteShard, 0), 70_000).get(0);
    Route second = overlay.assignShard(remoteShard, 5);

    assertThat(requestRoutes(createRequest(remoteShard, 0), 1_000)).containsExactly(first, second);

    overlay.runFor(310_000);
    long lookupCount = overlay.sumCounter("dht_route_lookups");
    overlay.runFor(400_000);
    assertThat(overlay.sumCounter("dht_route_lookups")).isEqualTo(lookupCount);
  }

  @Test
  void replacesAddressesWithinOneEpoch() {
    Route current = overlay.assignShard(remoteShard, 4);
    Route.Builder outdated = current.toBuilder().clearOwners();
    for (Peer owner : ShardRoute.decode(current).owners()) {
      outdated.addOwners(new Peer(owner.publicKey(), overlay.createAddress()).encode());
    }
    server.routeCache.addRoute(outdated.build());

    assertThat(requestRoutes(createRequest(remoteShard, 4), 3_000)).containsExactly(current);
  }

  @Test
  void listsEveryRouteWithoutGapsDespiteCachedAncestor() {
    server.routeCache.addRoute(overlay.assignShard(Shards.ROOT, 1));
    List<Route> expected = overlay.assignShards(8, 9);

    List<Route> listed = new ArrayList<>();
    long position = 0;
    while (position < Shards.POSITION_LIMIT) {
      List<Route> page = requestRoutes(RouteRequest.newBuilder().setListFrom(position), 500);
      listed.addAll(page);
      position = Shards.getEnd(Iterables.getLast(page).getShard());
    }

    assertThat(listed).isEqualTo(expected);
    List<Route> fullPage = requestRoutes(RouteRequest.newBuilder().setListFrom(0), 2);
    assertThat(fullPage.stream().mapToInt(Route::getSerializedSize).sum())
        .isBetween(47 * 1024, 48 * 1024);
  }

  @Test
  void endsListingWithTheRouteOfItsLastPosition() {
    List<Route> routes = overlay.assignShards(5, 6);
    requestRoutes(createRequest(32, 0), 10_000);
    RouteRequest.Builder request =
        RouteRequest.newBuilder().setListFrom(Shards.getStart(34)).setListTo(Shards.getStart(36));

    assertThat(requestRoutes(request, 2)).isEqualTo(routes.subList(2, 5));
  }

  @Test
  void limitsTheLookupsThatOneRequestCauses() {
    List<Route> routes = overlay.assignShards(10, 11);

    requestRoutes(createRequest(1_024, 0), 200_000);

    assertThat(server.routeCache.countRoutes()).isBetween(100, routes.size() * 2 / 3);
  }

  @Test
  void checksAShallowRouteAgainBeforeListingIt() {
    overlay.liveNodes.forEach(
        node -> node.routeCache.addRoute(overlay.assignShard(Shards.ROOT, 1)));
    requestRoutes(createRequest(Shards.ROOT, 1), 10_000);
    List<Route> routes = overlay.assignShards(5, 6);

    assertThat(requestRoutes(RouteRequest.newBuilder().setListFrom(0), 2_000))
        .startsWith(routes.get(0));
  }

  @Test
  void answersEmptyRequestWithNetworkTime() {
    assertThat(requestRoutes(RouteRequest.newBuilder(), 2)).isEmpty();

    assertThat(client.unconsumedMessages.get(0).getRouteUpdate().getNetworkTimeMillis())
        .isEqualTo(server.getWallClockMillis() - 1);
  }

  @Test
  void dividesRoutesThatExceedLargestMessage() {
    Route.Builder template = overlay.assignShard(remoteShard, /* epoch= */ 100).toBuilder();
    for (int epoch = 1; epoch <= 32; epoch++) {
      template.addResumptions(Resumption.newBuilder().setEpoch(epoch).setClockMillis(1L << 41));
    }
    List<Route> routes = new ArrayList<>();
    for (int index = 0; index < RouteService.MAX_TARGET_COUNT; index++) {
      routes.add(template.setShard(RouteService.MAX_TARGET_COUNT + index).build());
    }
    routes.forEach(server.routeCache::addRoute);
    assertThat(routes.stream().mapToInt(Route::getSerializedSize).sum())
        .isGreaterThan(Network.MAX_MESSAGE_BYTES);

    assertThat(requestRoutes(createRequest(routes), 2)).isEqualTo(routes);
    assertThat(client.unconsumedMessages)
        .extracting(Message::getSerializedSize)
        .allMatch(byteCount -> byteCount <= Network.MAX_MESSAGE_BYTES);
  }

  @Test
  void rejectsPositionOutOfRange() {
    Message message =
        Message.newBuilder().setRouteRequest(RouteRequest.newBuilder().setListFrom(-5)).build();

    assertThatIllegalArgumentException()
        .isThrownBy(() -> server.receiveMessage(client.peer, message))
        .withMessageContaining("got -5");
  }

  private static RouteRequest.Builder createRequest(List<Route> routes) {
    RouteRequest.Builder request = RouteRequest.newBuilder();
    routes.forEach(route -> request.mergeFrom(createRequest(route.getShard(), 0).build()));
    return request;
  }

  private static RouteRequest.Builder createRequest(long shard, long knownEpoch) {
    return RouteRequest.newBuilder()
        .addTargets(
            RouteRequest.Target.newBuilder()
                .setPosition(Shards.getStart(shard) + 1)
                .setKnownEpoch(knownEpoch));
  }

  /** Returns the routes of all replies that arrive within {@code durationMillis}. */
  private List<Route> requestRoutes(RouteRequest.Builder request, long durationMillis) {
    client.unconsumedMessages.clear();
    client.send(
        server.peer,
        Message.newBuilder().setRequestId(REQUEST_ID).setRouteRequest(request).build());
    overlay.runFor(durationMillis);
    assertThat(client.unconsumedMessages)
        .isNotEmpty()
        .allMatch(message -> message.getRequestId() == REQUEST_ID);
    return client.unconsumedMessages.stream()
        .flatMap(message -> message.getRouteUpdate().getRoutesList().stream())
        .toList();
  }
}
