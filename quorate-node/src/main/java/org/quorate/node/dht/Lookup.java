package org.quorate.node.dht;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.node.dht.PeerQueries.Response;
import org.quorate.node.dht.RoutingTable.Entry;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.wire.FindPeersRequest;
import org.quorate.protocol.wire.NodeState;
import org.quorate.protocol.wire.RouteRequest;

/**
 * One iterative Kademlia lookup. It ends when the closest candidates have answered or timed out.
 *
 * <p>Each request lists the candidates that are already known, so replies carry only new peers and
 * neither dead nor ineligible peers can hide the live ones behind them. A candidate that is slow to
 * answer stops counting, so its substitute is queried while it times out.
 */
final class Lookup {
  private static final int INITIAL_PARALLELISM = 3;
  private static final int SEED_COUNT = 48;
  private static final int MAX_CANDIDATE_COUNT = 512;
  private static final int MAX_FINGERPRINT_COUNT = 128;
  private static final int MAX_REPLY_PEER_COUNT = 24;

  /** Beyond this many ineligible responders, only peers that were eligible before are queried. */
  private static final int MAX_REJECTED_COUNT = 96;

  private enum State {
    NEW,
    PENDING,
    DELAYED,
    /** Answered, and belongs in the result. */
    ACCEPTED,
    /** Answered, and does not belong in the result. */
    REJECTED,
    /** Timed out, in this lookup or shortly before it. */
    FAILED
  }

  private final Environment environment;
  private final RoutingTable table;
  private final PeerQueries queries;
  private final long position;
  private final int resultCount;

  /** Sorted by distance from {@link #position}. One key may appear with several addresses. */
  private final List<Candidate> candidates = new ArrayList<>();

  private final List<Candidate> requiredCandidates = new ArrayList<>();
  private final Set<ByteString> encodedCandidates = new HashSet<>();
  private final Map<Long, Response> resultsByDistance = new TreeMap<>();
  private Consumer<List<Response>> callback = results -> {};
  private Consumer<Response> responseListener = response -> {};
  private RouteRequest.@Nullable Target routeTarget;
  private boolean eligibleOnly;
  private int parallelism = INITIAL_PARALLELISM;
  private int pendingCount;
  private int maxHopCount;
  private boolean finished;

  /** Creates a lookup of the {@code resultCount} live peers closest to {@code position}. */
  Lookup(
      Environment environment,
      RoutingTable table,
      PeerQueries queries,
      long position,
      int resultCount) {
    this.environment = environment;
    this.table = table;
    this.queries = queries;
    this.position = position;
    this.resultCount = resultCount;
  }

  /** Adds {@code contact} to the first candidates. */
  void addSeed(Contact contact) {
    addCandidate(new Candidate(contact, /* wasEligible= */ false, /* hopCount= */ 1));
  }

  /** Adds a candidate that is queried, and passed if it answers, even beyond the closest ones. */
  void addRequiredSeed(Contact contact) {
    Candidate candidate = new Candidate(contact, /* wasEligible= */ true, /* hopCount= */ 1);
    if (addCandidate(candidate) >= 0) {
      requiredCandidates.add(candidate);
    }
  }

  /** Adds the closest peers of the routing table to the first candidates. */
  void addTableSeeds() {
    table.findClosest(position, SEED_COUNT, entry -> true).forEach(e -> addSeed(e.contact()));
  }

  /** Restricts the result to eligible peers. Call it before adding seeds. */
  void requireEligibility() {
    eligibleOnly = true;
    for (Entry entry : table.findClosest(position, resultCount, Entry::isEligible)) {
      addCandidate(new Candidate(entry.contact(), /* wasEligible= */ true, /* hopCount= */ 1));
    }
  }

  /** Asks each queried peer for a route as well. */
  void setRouteTarget(RouteRequest.Target target) {
    routeTarget = target;
  }

  /** Passes each response to {@code listener}, which may cancel the lookup. */
  void setResponseListener(Consumer<Response> listener) {
    responseListener = listener;
  }

  /** Starts the lookup. The callback gets the results, closest first, in a later task. */
  void start(Consumer<List<Response>> resultCallback) {
    callback = resultCallback;
    environment.counters().increment("dht_lookups");
    environment.scheduler().schedule(0, this::queryCandidates);
  }

  /** Stops the lookup without calling back. */
  void cancel() {
    finished = true;
  }

  /** Returns the index of the new candidate, or -1 if it is not added. */
  private int addCandidate(Candidate candidate) {
    Contact contact = candidate.contact;
    if (contact.position() == table.getOwnPosition()
        || candidates.size() >= MAX_CANDIDATE_COUNT
        || !encodedCandidates.add(contact.encoded())) {
      return -1;
    }
    long distance = contact.getDistance(position);
    int index = candidates.size();
    while (index > 0 && candidates.get(index - 1).contact.getDistance(position) > distance) {
      index--;
    }
    candidates.add(index, candidate);
    return index;
  }

  private void queryCandidates() {
    if (finished) {
      return;
    }
    int expectedCount = 0;
    int rejectedCount = 0;
    boolean waiting = false;
    for (int index = 0; index < candidates.size() && expectedCount < resultCount; index++) {
      Candidate candidate = candidates.get(index);
      if (candidate.state == State.NEW) {
        if (rejectedCount >= MAX_REJECTED_COUNT && !candidate.wasEligible) {
          continue;
        }
        if (pendingCount < parallelism) {
          candidate.sendQuery();
        }
      }
      expectedCount += candidate.isExpectedResult() ? 1 : 0;
      rejectedCount += candidate.state == State.REJECTED ? 1 : 0;
      waiting |= candidate.isUnresolved();
    }
    for (Candidate candidate : requiredCandidates) {
      if (candidate.state == State.NEW) {
        candidate.sendQuery();
      }
      waiting |= candidate.isUnresolved();
    }
    if (!waiting) {
      finished = true;
      environment.counters().add("dht_lookup_hops", maxHopCount);
      callback.accept(listResults());
    }
  }

  private List<Response> listResults() {
    List<Response> results = new ArrayList<>();
    resultsByDistance.forEach(
        (distance, response) -> {
          if (results.size() < resultCount
              || Iterables.any(
                  requiredCandidates,
                  required -> required.contact.getDistance(position) == distance)) {
            results.add(response);
          }
        });
    return results;
  }

  private FindPeersRequest.Builder createRequest() {
    // The surplus over resultCount supplies substitutes for candidates that turn out to be dead.
    int windowSize = resultCount * 3 / 2 + 4;
    FindPeersRequest.Builder request =
        FindPeersRequest.newBuilder()
            .setPosition(position)
            .setMaxPeerCount(Math.min(windowSize, MAX_REPLY_PEER_COUNT))
            .setMaxDistance(Shards.POSITION_LIMIT);
    if (routeTarget != null) {
      request.setRouteTarget(routeTarget);
    }
    int expectedCount = 0;
    for (Candidate candidate : candidates) {
      request.addKnownFingerprints(candidate.contact.fingerprint());
      expectedCount += candidate.isExpectedResult() ? 1 : 0;
      if (expectedCount == windowSize
          || request.getKnownFingerprintsCount() == MAX_FINGERPRINT_COUNT) {
        return request.setMaxDistance(candidate.contact.getDistance(position));
      }
    }
    return request;
  }

  private final class Candidate implements PeerQueries.Listener {
    final Contact contact;
    final boolean wasEligible;
    final int hopCount;
    State state = State.NEW;

    Candidate(Contact contact, boolean wasEligible, int hopCount) {
      this.hopCount = hopCount;
      this.contact = contact;
      this.wasEligible = wasEligible;
    }

    boolean isExpectedResult() {
      return state == State.NEW || state == State.PENDING || state == State.ACCEPTED;
    }

    boolean isUnresolved() {
      return state == State.NEW || state == State.PENDING || state == State.DELAYED;
    }

    void sendQuery() {
      maxHopCount = Math.max(maxHopCount, hopCount);

      // A suspected peer may still answer in time, but the lookup does not wait for it.
      setState(table.isSuspected(contact.peer()) ? State.FAILED : State.PENDING);
      queries.sendQuery(contact.peer(), createRequest(), this);
    }

    @Override
    public void handleDelay() {
      if (state == State.PENDING) {
        setState(State.DELAYED);
        queryCandidates();
      }
    }

    @Override
    public void handleResult(@Nullable Response response) {
      if (finished) {
        return;
      }
      if (response == null) {
        setState(State.FAILED);
      } else {
        recordResponse(response);
        responseListener.accept(response);
      }
      queryCandidates();
    }

    private void recordResponse(Response response) {
      NodeState sender = response.reply().getSender();
      boolean accepted =
          (eligibleOnly ? sender.getInfo().getEligible() : sender.getReachable())
              && resultsByDistance.putIfAbsent(contact.getDistance(position), response) == null;
      setState(accepted ? State.ACCEPTED : State.REJECTED);
      boolean foundCloser = false;
      for (Contact peer : response.peers()) {
        foundCloser |=
            addCandidate(new Candidate(peer, /* wasEligible= */ false, hopCount + 1)) == 0;
      }
      if (!foundCloser) {
        // The lookup has converged, so all remaining candidates are queried in one round.
        parallelism = Math.max(parallelism, resultCount);
      }
    }

    private void setState(State next) {
      pendingCount += (next == State.PENDING ? 1 : 0) - (state == State.PENDING ? 1 : 0);
      state = next;
    }
  }
}
