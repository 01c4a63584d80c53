package org.quorate.client;

import com.google.common.base.Joiner;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.CredentialException;
import org.quorate.api.GenerationChangedException;
import org.quorate.api.Invite;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.IdScope;
import org.quorate.protocol.ObservedTimestamp;
import org.quorate.protocol.Staleness;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.transaction.Coordinator;
import org.quorate.protocol.transaction.RequestFingerprint;
import org.quorate.transport.Authority;
import org.quorate.transport.EventLoop;
import org.quorate.transport.Membership;
import org.quorate.transport.TransportOptions;

/**
 * The clients and calls of a server that acts for its callers. Each client has one socket, and all
 * of them share a few event loops. It is no part of the supported API.
 */
public final class CallerClients implements AutoCloseable {
  /** The highest tag for {@link #commitExecution}, which takes 0 for none. */
  public static final int MAX_CALL_TAG = RequestFingerprint.MAX_CALL_TAG;

  private static final int MAX_LOOP_COUNT = 8;

  /** A server charges a fixed size for each client, which covers the keys of two shards' owners. */
  private static final TransportOptions TRANSPORT_OPTIONS =
      TransportOptions.DEFAULT.withMaxCachedKeys(16);

  private final QuorateClient serverClient;
  private final List<EventLoop> loops = new ArrayList<>();
  private final Interner<ShardRoute> sharedRoutes = Interners.newWeakInterner();
  private final AtomicInteger connectionCount = new AtomicInteger();

  /**
   * The result of one execution of a function that runs at a caller.
   *
   * @param staleKey a key that has changed since its read, or null. The result is then unknown, and
   *     the ID is open for the next execution.
   */
  public record ExecutionResult(TransactionResult result, @Nullable String staleKey) {
    /** Returns the outcome of the ID that {@link #result} implies. */
    public Outcome getOutcome() {
      return Coordinator.getOutcome(result);
    }
  }

  /** Starts the event loops. Close the clients before this object. */
  public CallerClients(QuorateClient serverClient) {
    this.serverClient = serverClient;
    int loopCount = Math.min(Runtime.getRuntime().availableProcessors(), MAX_LOOP_COUNT);
    for (int index = 0; index < loopCount; index++) {
      loops.add(EventLoop.start("quorate-callers-" + index));
    }
  }

  /**
   * Connects with {@code callerInvite}, which need not be trusted. The result has the timeout and
   * the bootstrap addresses and some routes of the server's client, whatever that invite names.
   *
   * @throws CredentialException if the network's full invite has not signed {@code callerInvite}
   * @throws GenerationChangedException if it is authentic, but to another generation
   */
  public QuorateClient connectCaller(Invite callerInvite) throws IOException {
    ClientConnection server = serverClient.getConnection();
    Invite own = server.getInvite();
    Invite converted = convertInvite(callerInvite);
    if (callerInvite.getGeneration() != own.getGeneration()) {
      throw new GenerationChangedException(
          "the network was restored or adopted, so discard cached versions. The credential needs no reissue; convert its invite with: quorate invite --invite FILE --generation "
              + own.getGeneration()
              + " --bootstrap "
              + String.join(",", own.getBootstrapAddresses()),
          converted.encode(),
          /* transactionId= */ null);
    }
    ClientOptions options =
        ClientOptions.DEFAULT
            .withTimeout(serverClient.getTimeout())
            .withStagedCommits(serverClient.getOptions().usesStagedCommits());
    EventLoop loop = loops.get(Math.floorMod(connectionCount.getAndIncrement(), loops.size()));
    ClientConnection connection =
        new ClientConnection(
            converted,
            options,
            server.getInstrumentation(),
            new ClientConnection.SharedResources(
                loop, server.getBootstrapAddresses(), TRANSPORT_OPTIONS, sharedRoutes));
    server.copyRoutesTo(connection);
    return new QuorateClient(new UdpTransport(connection), options);
  }

  /**
   * Returns {@code callerInvite} with the generation and the bootstrap addresses of the server.
   *
   * @throws CredentialException if the network's full invite has not signed it
   * @throws UnavailableException if the caller's generation has replaced the server's, whose
   *     commits the restored network would lack
   */
  public Invite convertInvite(Invite callerInvite) {
    Invite own = serverClient.getConnection().getInvite();
    Invite converted = callerInvite.withGeneration(own.getGeneration());
    if (!MessageDigest.isEqual(converted.getSecret(), own.getSecret())
        || !Authority.createForCallers(own).isAuthentic(Membership.createClient(converted))) {
      throw new CredentialException(
          callerInvite.getPrincipal(), CredentialException.Reason.UNKNOWN_ISSUER);
    }
    if (IdScope.fromInvite(callerInvite).hasEarlierGeneration(own.getGeneration())
        && !IdScope.fromInvite(own).hasEarlierGeneration(callerInvite.getGeneration())) {
      throw new UnavailableException(
          "this gateway serves generation "
              + own.getGeneration()
              + ", which the invite has left for generation "
              + callerInvite.getGeneration()
              + "; restart the gateway with a converted invite");
    }
    return converted.withBootstrapAddresses(own.getBootstrapAddresses());
  }

  /**
   * Leaves the unknown IDs that {@code caller} would abort to the server's client. Returns false if
   * there are any, and the server is a member, which may abort no other member's ID.
   */
  public boolean transferUnfinishedAborts(QuorateClient caller) {
    Map<TransactionId, Long> delayMillisById = caller.getConnection().getUnfinishedAborts();
    if (serverClient.getPrincipal().isMember()) {
      return delayMillisById.isEmpty();
    }
    serverClient.getConnection().addUnfinishedAborts(delayMillisById);
    return true;
  }

  /** Returns the network time of {@code client} without waiting, or null if it is not known. */
  public static @Nullable Long findNetworkMillis(QuorateClient client) {
    return client.getConnection().findNetworkMillis();
  }

  /**
   * Returns a name of the network and the generation of {@code client}, which is no secret. The
   * names of its earlier generations follow, each after a space.
   */
  public static String formatGeneration(QuorateClient client) {
    IdScope scope = IdScope.fromInvite(client.getConnection().getInvite());
    Set<Long> generations = new LinkedHashSet<>();
    generations.add(scope.generation());
    generations.addAll(scope.earlierGenerations());
    generations.add(0L);
    return Joiner.on(' ')
        .join(
            Iterables.transform(
                generations, number -> scope.networkId() + "-" + Long.toUnsignedString(number)));
  }

  /**
   * Like {@link RecordClient#withMaxStaleness}, for one caller, which has seen no commit above
   * {@code minTimestamp}. What the other callers of {@code client} have seen does not count.
   */
  public static QuorateClient createStaleView(
      QuorateClient client, Duration maxStaleness, long minTimestamp) {
    ObservedTimestamp observed = new ObservedTimestamp();
    observed.raiseTimestamp(minTimestamp);
    return new QuorateClient(client, Staleness.create(maxStaleness, observed));
  }

  /** Returns an upper bound of the timestamps of all that {@code client} has read or committed. */
  public static long getObservedTimestamp(QuorateClient client) {
    return client.getObservedTimestamp();
  }

  /** Returns how many routes {@code client} had when it last shared some, without waiting. */
  public static int getRouteCount(QuorateClient client) {
    return client.getConnection().getRouteCount();
  }

  /** Returns whether nodes have rejected the credential of {@code client}, which ends it. */
  public static boolean isRejected(QuorateClient client) {
    return client.getConnection().isRejected();
  }

  /**
   * Like {@link RecordClient#commit}, but a commit with the same {@code callTag} is this call's. If
   * {@code isFromFunction}, the expected versions are the reads of a function, and a null {@code
   * request} means that it has ended without one.
   */
  public static ExecutionResult commitExecution(
      QuorateClient client,
      TransactionId id,
      int callTag,
      @Nullable Submission request,
      boolean isFromFunction,
      TimingRecorder timings) {
    return runBody(client, id, new RequestBody(request, isFromFunction, callTag, timings));
  }

  /** Like {@link #commitExecution}, but only reports an earlier commit, or else aborts the ID. */
  public static TransactionResult resolveRequest(
      QuorateClient client,
      TransactionId id,
      int callTag,
      Submission request,
      boolean isFromFunction,
      TimingRecorder timings) {
    RequestBody body = new RequestBody(request, isFromFunction, callTag, timings);
    body.markResolution();
    return runBody(client, id, body).result();
  }

  private static ExecutionResult runBody(QuorateClient client, TransactionId id, RequestBody body) {
    UdpTransport transport = client.getTransport();
    CallDeadline deadline = new CallDeadline(client.getTimeoutMillis());
    transport.checkRecordAccess();
    transport.checkOwnId(id, deadline.getRemainingMillis());
    TransactionResult result =
        ClientConnection.waitForResult(
            transport.startCommit(id, body, deadline.getRemainingMillis()));
    return new ExecutionResult(result, body.findStaleKey());
  }

  /**
   * Returns whether the network has imported an export.
   *
   * @throws UnavailableException if no quorum answers within the timeout
   */
  public static boolean checkRestored(QuorateClient client) {
    UdpTransport transport = client.getTransport();
    return ClientConnection.waitForResult(transport.startRestoreCheck(client.getTimeoutMillis()))
        .orElseThrow(
            () ->
                transport.createUnavailableError("no quorum answered", client.getTimeoutMillis()));
  }

  /**
   * Like {@link RecordClient#watch}, but passes an empty map in place of downloading more than
   * {@code maxValueBytes} in all. A snapshot that is read afterwards has the change. The watch may
   * report one such change twice. Its listeners run on {@code workers}.
   */
  public static Watch watchSmallSnapshots(
      QuorateClient client,
      Collection<String> keys,
      int maxValueBytes,
      Executor workers,
      Consumer<Map<String, VersionedValue>> listener) {
    client.getTransport().checkRecordAccess();
    List<String> distinctKeys = TransportClient.checkKeys(keys);
    return new Watch(
        client.getTransport(),
        listener,
        workers,
        events ->
            UdpSubscription.openSubscription(
                client.getConnection(),
                distinctKeys,
                client.findStaleness(),
                maxValueBytes,
                events));
  }

  @Override
  public void close() {
    loops.forEach(EventLoop::close);
  }

  /**
   * Exchanges some routes between {@code caller} and the server's client. A client that has been
   * idle may know only nodes that have left.
   */
  public void shareRoutes(QuorateClient caller) {
    caller.getConnection().copyRoutesTo(serverClient.getConnection());
    serverClient.getConnection().copyRoutesTo(caller.getConnection());
  }
}
