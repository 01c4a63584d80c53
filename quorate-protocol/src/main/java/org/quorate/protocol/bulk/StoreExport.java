package org.quorate.protocol.bulk;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ExportOptions;
import org.quorate.api.ExportSummary;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.VersionFloors;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.ClientSession;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.PinRequest;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.RouteRequest;

/**
 * Reads every record at one timestamp, page by page and in no particular order.
 *
 * <p>It first pins a timestamp slightly in the future at a majority of every shard. An owner
 * accepts only if nothing in its rows is above it, so the snapshot has every commit that was
 * acknowledged before. It then raises the read marks of all shards, and confirms that nothing has
 * committed above the timestamp yet. Every commit that the snapshot includes has therefore begun
 * before any that it excludes is acknowledged. The owners defer such commits for that round trip.
 */
public final class StoreExport {
  /** Receives the pages, and then exactly one of the other calls. */
  public interface Listener {
    /** Passes a page. At most 128 pages are outstanding whose {@code onConsumed} has not run. */
    void handlePage(Map<String, VersionedValue> records, Runnable onConsumed);

    /**
     * Precedes each page with all its tombstones, also those that the options omit. Their versions
     * are distances from the floor. {@code omittedKeys} are the live keys with {@code /~/} that the
     * options omit. With a prefix and no earlier export, both are exact only for keys under it.
     */
    default void handleTombstones(List<Record> tombstones, List<ByteString> omittedKeys) {}

    /** Precedes the completion with the shard and the floors of each route that has a floor. */
    default void handleFloors(List<Route> floorRoutes) {}

    /** Every page has been consumed. Only a partial export has {@code missingShards}. */
    void handleCompletion(
        long timestamp,
        List<String> missingShards,
        Set<String> restoreIds,
        Set<QuorumOrigin> pinOrigins);

    /** The pages so far are not the whole store. If it {@code wasPinned}, a retry may succeed. */
    void handleFailure(String problem, boolean wasPinned);

    /** The network may have lost commits of {@link ExportOptions#since}. No page was passed. */
    default void handleInvalidSince(String problem) {
      handleFailure(problem, /* wasPinned= */ false);
    }
  }

  private static final long RENEWAL_INTERVAL_MILLIS = RangePin.LEASE_MILLIS / 6;
  private static final long MAX_LEAD_MILLIS = 4_000;

  /** The unread positions [{@code start}, {@code end}) of a pin. */
  private record Slice(RangePin pin, long start, long end) {}

  private final ClientSession session;
  private final PeerContext context;
  private final long timeoutMillis;
  private final ExportOptions options;
  private final ByteString ownerPrefix;
  private final @Nullable ExportBase base;
  private final Listener listener;
  private final Set<Long> missingRanges = new TreeSet<>();

  /** The narrowest ranges of the records whose latest transaction has no known outcome. */
  private final Set<Long> unsettledRanges = new TreeSet<>();

  private final Deque<Slice> slices = new ArrayDeque<>();

  /** Has each pin once for each of its unfinished slices. */
  private final Multiset<RangePin> unreadPins = LinkedHashMultiset.create();

  private final Set<PageRead> reads = new LinkedHashSet<>();

  /** The round of each step that has started for the current timestamp, the pins first. */
  private final List<PinRound> rounds = new ArrayList<>();

  private Set<String> restoreIds = ImmutableSet.of();
  private PageWindow window = new PageWindow(/* shardCount= */ 1);
  private int activeSliceCount;
  private Timer pinDeadline = Timer.NONE;
  private Timer timer = Timer.NONE;
  private boolean isClosed;

  /**
   * Creates an export that fails if pinning, or the silence of a page's owners, lasts over {@code
   * timeoutMillis}.
   */
  public StoreExport(
      ClientSession session, long timeoutMillis, ExportOptions options, Listener listener) {
    this.options = options;
    this.ownerPrefix = ExportFilter.getOwnerPrefix(options);
    ExportSummary since = options.since();
    this.base = since == null ? null : new ExportBase(since);
    this.session = session;
    this.context = session.getContext();
    this.timeoutMillis = timeoutMillis;
    this.listener = listener;
  }

  /** Starts the export. */
  public void start() {
    session.fetchAllRoutes(
        timeoutMillis,
        isFetched -> {
          if (isClosed) {
            return;
          }
          if (isFetched || (options.allowsPartial() && !context.routes().getRoutes().isEmpty())) {
            startPinning();
          } else {
            failExport("no shard map within the timeout of " + timeoutMillis + " ms");
          }
        });
  }

  private void startPinning() {
    pinDeadline = context.schedule(timeoutMillis, this::handlePinTimeout);
    startSteps(0, 2 * context.getSlowRoundTripMillis());
  }

  private void handlePinTimeout() {
    PinRound round = rounds.get(rounds.size() - 1);
    String problem =
        "no quorum of "
            + round.formatUnpinnedRanges()
            + " within the timeout of "
            + timeoutMillis
            + " ms";
    if (omitRanges(round.getUnpinnedRanges(), problem)) {
      startPinning();
    }
  }

  /** Ends the export without a callback, and releases its pins. Idempotent. */
  public void close() {
    isClosed = true;
    pinDeadline.cancel();
    timer.cancel();
    reads.forEach(PageRead::cancel);
    closeRounds();
  }

  private void closeRounds() {
    rounds.forEach(PinRound::close);
    rounds.clear();
  }

  /**
   * No commit may pass the timestamp before the barriers stand, so it leads by {@code leadMillis}.
   */
  private void startSteps(long minTimestamp, long leadMillis) {
    closeRounds();
    context.countEvent("export_pin_rounds");
    startStep(
        PinRequest.newBuilder()
            .setBarrierId(context.environment().createId())
            .setTimestamp(
                Math.max(minTimestamp, context.clock().getTimestamp()) + leadMillis * 1_000)
            .setLeaseMillis(RangePin.LEASE_MILLIS)
            .build(),
        leadMillis);
  }

  private void startStep(PinRequest request, long leadMillis) {
    PinRound round =
        new PinRound(
            session,
            request,
            missingRanges,
            new PinRound.Listener() {
              @Override
              public void handlePinned() {
                finishStep(request, leadMillis);
              }

              @Override
              public void handleLate(long latestTimestamp) {
                startSteps(
                    latestTimestamp,
                    Math.max(leadMillis, Math.min(2 * leadMillis, MAX_LEAD_MILLIS)));
              }
            });
    rounds.add(round);
    round.start();
  }

  private void finishStep(PinRequest request, long leadMillis) {
    restoreIds = rounds.get(0).listRestoreIds();
    if (base != null && !base.followsRestores(restoreIds)) {
      refuseBase(
          "a shard was restored or revived after the earlier export, and may have lost its commits");
      return;
    }
    if (base != null && !base.precedesPins(rounds.get(0).getPins())) {
      refuseBase(
          "a shard's owners do not succeed those of the earlier export, so one of them may be a fork");
      return;
    }
    if (request.getStep() == PinRequest.Step.VALIDATE) {
      pinDeadline.cancel();
      startScan();
      return;
    }
    PinRequest.Builder next = request.toBuilder().setStepValue(request.getStepValue() + 1);
    int leaseMillis = next.getStep() == PinRequest.Step.DEFER ? (int) (3 * leadMillis) : 0;
    startStep(next.setLeaseMillis(leaseMillis).build(), leadMillis);
  }

  private void refuseBase(String cause) {
    close();
    listener.handleInvalidSince(cause + "; make a full export");
  }

  /** Returns the origins of the pins, and those of the base for the missing ranges. */
  private Set<QuorumOrigin> listPinOrigins() {
    return ImmutableSet.<QuorumOrigin>builder()
        .addAll(Lists.transform(rounds.get(0).getPins(), RangePin::getOrigin))
        .addAll(base == null ? ImmutableSet.of() : base.selectOrigins(missingRanges))
        .build();
  }

  private List<Route> listFloorRoutes() {
    Set<Route> routes = new LinkedHashSet<>();
    for (RangePin pin : rounds.get(0).getPins()) {
      if (pin.getRoute().getVersionFloor() > 0) {
        routes.add(VersionFloors.selectFloors(pin.getRoute()));
      }
    }
    return ImmutableList.copyOf(routes);
  }

  private void startScan() {
    List<RangePin> pins = rounds.get(0).getPins();
    // A filtered page can span a whole slice, so a second slice would add two round trips.
    int totalCount = (ownerPrefix.isEmpty() ? 2 : 1) * PageWindow.MIN_PAGE_COUNT;
    int sliceCount = Integer.highestOneBit(Math.max(totalCount / pins.size(), 1));
    for (int index = 0; index < sliceCount; index++) {
      for (RangePin pin : pins) {
        long start = Shards.getStart(pin.getRequest().getRange());
        long size = (Shards.getEnd(pin.getRequest().getRange()) - start) / sliceCount;
        slices.add(new Slice(pin, start + index * size, start + (index + 1) * size));
        unreadPins.add(pin);
      }
    }
    window = new PageWindow(pins.size());
    renewPins();
    startSlices();
  }

  private void renewPins() {
    unreadPins.elementSet().forEach(pin -> pin.sendLease(RangePin.LEASE_MILLIS));
    timer = context.schedule(RENEWAL_INTERVAL_MILLIS, this::renewPins);
  }

  private void startSlices() {
    while (activeSliceCount < window.getPageCount() && !slices.isEmpty()) {
      activeSliceCount++;
      new SliceReader(slices.remove()).start();
    }
    if (activeSliceCount == 0 && !failIfReplaced(rounds.get(0).getPins())) {
      long timestamp = rounds.get(0).getPins().get(0).getRequest().getTimestamp();
      Set<QuorumOrigin> pinOrigins = listPinOrigins();
      listener.handleFloors(listFloorRoutes());
      close();
      listener.handleCompletion(
          timestamp,
          ImmutableList.copyOf(
              Iterables.transform(
                  Iterables.concat(missingRanges, unsettledRanges), Shards::formatPrefix)),
          restoreIds,
          pinOrigins);
    }
  }

  /** Returns whether the export goes on without {@code ranges}; otherwise it has failed. */
  private boolean omitRanges(Set<Long> ranges, String problem) {
    missingRanges.addAll(ranges);
    if (!options.allowsPartial() || rounds.get(0).isOmitted(Shards.ROOT)) {
      failExport(problem);
    }
    return !isClosed;
  }

  /** Returns whether the export has failed, because one of {@code pins} may be a fork's (R7). */
  private boolean failIfReplaced(List<RangePin> pins) {
    RangePin replaced = Iterables.find(pins, RangePin::isReplaced, null);
    if (replaced != null) {
      close();
      listener.handleFailure(
          "cannot export shard \""
              + Shards.formatPrefix(replaced.getRequest().getRange())
              + "\": a later route shows that the owners of its snapshot may be a fork",
          /* wasPinned= */ true);
    }
    return replaced != null;
  }

  private void failExport(String problem) {
    close();
    listener.handleFailure(problem, /* wasPinned= */ activeSliceCount > 0);
  }

  /** Passes the number of {@code peers} that answer a request, unless the export has ended. */
  private void countReplies(List<Peer> peers, IntConsumer callback) {
    List<Boolean> results = new ArrayList<>();
    for (Peer peer : peers) {
      context
          .requester()
          .call(
              peer,
              Message.newBuilder().setRouteRequest(RouteRequest.getDefaultInstance()),
              PinRound.ROUTE_TIMEOUT_MILLIS,
              reply -> {
                results.add(reply != null);
                if (results.size() == peers.size() && !isClosed) {
                  callback.accept(Collections.frequency(results, true));
                }
              });
    }
  }

  /** Reads the first page of a slice. */
  private final class SliceReader implements PageRead.Listener {
    private final Slice slice;
    private final PageRead read;
    private final long startMillis = context.environment().getMonotonicMillis();

    SliceReader(Slice slice) {
      this.slice = slice;
      this.read =
          new PageRead(
              context, slice.pin(), slice.start(), slice.end(), ownerPrefix, timeoutMillis, this);
    }

    void start() {
      reads.add(read);
      read.start();
    }

    @Override
    public void handlePage(List<Record> records, long end) {
      reads.remove(read);
      if (failIfReplaced(ImmutableList.of(slice.pin()))) {
        return;
      }
      long byteCount = 0;
      for (Record record : records) {
        byteCount += record.getSerializedSize();
      }
      window.recordPage(
          byteCount,
          context.environment().getMonotonicMillis() - startMillis
              > read.computeHedgeDelayMillis());
      Map<String, VersionedValue> page =
          ExportFilter.selectRecords(records, options, context.routes().getLayout());
      session.getCoordinator().getWatches().observeRecords(page);
      context.clock().getObserved().observeRecords(records);
      listener.handleTombstones(
          ExportFilter.selectTombstones(records, context.routes()),
          ExportFilter.selectOmittedKeys(records, page));
      listener.handlePage(page, () -> continueAt(end));
    }

    @Override
    public boolean isMissing(ByteString key) {
      long position = context.routes().computePosition(key);
      return Iterables.any(missingRanges, range -> Shards.containsPosition(range, position));
    }

    @Override
    public boolean tryMarkUnsettled(ByteString key) {
      unsettledRanges.add(
          Shards.getShardAt(context.routes().computePosition(key), Shards.MAX_DEPTH));
      return options.allowsPartial();
    }

    @Override
    public void handleSnapshotLoss(String problem) {
      failExport(problem);
    }

    @Override
    public void handleFailure(String problem) {
      reads.remove(read);
      if (options.allowsPartial()) {
        session.refreshRoute(
            slice.start(),
            PinRound.ROUTE_TIMEOUT_MILLIS,
            route -> omitUnlessHandedOff(route, problem));
      } else {
        failExport(problem);
      }
    }

    /** A shard whose later epoch has a quorum has lost only the snapshot. */
    private void omitUnlessHandedOff(@Nullable ShardRoute route, String problem) {
      if (isClosed) {
        return;
      }
      if (route != null && route.getEpoch() > slice.pin().getRequest().getEpoch()) {
        countReplies(
            route.owners(),
            replyCount -> {
              if (replyCount >= Shards.getQuorumSize(route.owners().size())) {
                failExport(problem);
              } else {
                omitPin(problem);
              }
            });
      } else {
        omitPin(problem);
      }
    }

    private void omitPin(String problem) {
      if (omitRanges(ImmutableSet.of(slice.pin().getRequest().getRange()), problem)) {
        slices.removeIf(other -> other.pin().equals(slice.pin()));
        continueAt(slice.end());
      }
    }

    private void continueAt(long position) {
      if (isClosed) {
        return;
      }
      activeSliceCount--;
      if (position < slice.end()) {
        slices.addFirst(new Slice(slice.pin(), position, slice.end()));
      } else if (unreadPins.remove(slice.pin(), 1) == 1) {
        slice.pin().sendLease(0);
      }
      startSlices();
    }
  }
}
