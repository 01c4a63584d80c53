package org.quorate.client;

import com.google.common.collect.ImmutableList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ExportSummary;
import org.quorate.api.Invite;
import org.quorate.api.VersionedValue;
import org.quorate.client.revival.RevivalBatch;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.client.revival.RevivalReport;
import org.quorate.client.revival.RevivalSettlement;
import org.quorate.client.status.NetworkStatus;
import org.quorate.client.status.StatusCollector;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.LeaveRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReviveReply;
import org.quorate.protocol.wire.StatusReply;

/**
 * The calls behind {@code quorate leave}, {@code recover} and {@code import}. They return wire
 * messages, which may change with any release; applications do not need them.
 */
public final class OperatorCalls {
  /** Receives each record that an import ignores; a repeated one before it reads the next. */
  public interface IgnoredRecordListener {
    /**
     * {@code isRepeated} is false for a hashed deletion outside the prefix of its export, and for a
     * marker.
     */
    void handleIgnoredRecord(String key, boolean isRepeated);
  }

  private final QuorateClient client;
  private final ClientConnection connection;
  private final long timeoutMillis;

  OperatorCalls(QuorateClient client) {
    this.client = client;
    connection = client.getConnection();
    timeoutMillis = client.getTimeout().toMillis();
  }

  /** Returns the invite with which the client has connected. */
  public Invite getInvite() {
    return connection.getInvite();
  }

  /** Returns the nodes that the invite names, whose keys are unknown. */
  public List<Peer> getBootstrapPeers() {
    return connection.getBootstrapPeers();
  }

  /**
   * Like {@link QuorateClient#getNetworkStatus}, and asks {@code additionalPeers}, whose keys may
   * be unknown.
   */
  public NetworkStatus getNetworkStatus(List<Peer> additionalPeers) {
    return client.getNetworkStatus(StatusCollector.Scope.HEALTH, additionalPeers);
  }

  /** Asks every node, however large the network is, as a search for copies or credentials needs. */
  public NetworkStatus getStatusOfAllNodes() {
    return client.getNetworkStatus(StatusCollector.Scope.ALL_NODES, getBootstrapPeers());
  }

  /** Describes a node of another wire version that has answered within a minute, or is null. */
  public @Nullable String findVersionMismatch() {
    return connection.findVersionMismatch();
  }

  /** Returns the status of {@code node}, or null if it does not answer within the timeout. */
  public @Nullable StatusReply getNodeStatus(Peer node) {
    return runOperation((session, callback) -> session.fetchStatus(node, timeoutMillis, callback));
  }

  /**
   * Asks {@code node} to retire for good. Idempotent.
   *
   * @param secret the secret in the node's data directory
   * @param allowsLowerFaultTolerance whether a shard may shrink, or one zone may get its majority
   * @return the node's status; null if it does not answer or {@code secret} is wrong
   */
  public @Nullable StatusReply requestLeave(
      Peer node, String secret, boolean allowsLowerFaultTolerance) {
    Message.Builder request =
        Message.newBuilder()
            .setLeaveRequest(
                LeaveRequest.newBuilder()
                    .setSecret(secret)
                    .setAllowsLowerFaultTolerance(allowsLowerFaultTolerance));
    Message reply = callNode(node, request);
    return reply == null ? null : reply.getStatusReply();
  }

  /**
   * Like {@link QuorateClient#importRecords(java.util.Iterator, List, ImportMode, Consumer,
   * Consumer)}, but iterates {@code records} several times in place of copying them.
   */
  public ImportCounts importRecords(
      Iterable<Map.Entry<String, VersionedValue>> records,
      List<ExportSummary> exports,
      ImportMode mode,
      Consumer<ImportCounts> progressListener,
      Consumer<String> skippedKeyListener,
      IgnoredRecordListener ignoredRecordListener) {
    return client
        .createImporter(exports, mode, progressListener, skippedKeyListener)
        .importRecords(records, ignoredRecordListener);
  }

  /** Returns the reply of {@code node}, or null if it does not answer within the timeout. */
  public @Nullable Message callNode(Peer node, Message.Builder request) {
    return runOperation(
        (session, callback) -> session.getRequester().call(node, request, timeoutMillis, callback));
  }

  /**
   * Revives shards whose majority is gone for good, which may lose commits, and returns the results
   * in the order of {@code plans}. Blocks for as long as the survivors answer and a merge
   * continues. The shards stay closed until {@link #settleShards}.
   */
  public List<ReviveReply.Result> reviveShards(NetworkStatus status, List<RevivalPlan> plans) {
    connection.checkCallable();
    return ClientConnection.waitForResult(
        connection.<List<ReviveReply.Result>>startOperation(
            Collections.nCopies(plans.size(), ReviveReply.Result.FAILED),
            (session, callback) ->
                RevivalBatch.reviveShards(session.getContext(), status, plans, callback)));
  }

  /** Settles and opens the shards whose revival {@code status} shows as pending. Blocks. */
  public RevivalReport settleShards(NetworkStatus status, RevivalSettlement.Options options) {
    connection.checkCallable();
    return ClientConnection.waitForResult(
        connection.<RevivalReport>startOperation(
            new RevivalReport(ImmutableList.of(), ImmutableList.of("the client is closed"), null),
            (session, callback) ->
                RevivalSettlement.settleShards(session.getContext(), status, options, callback)));
  }

  private <T> @Nullable T runOperation(ClientConnection.Operation<@Nullable T> operation) {
    connection.checkCallable();
    return ClientConnection.waitForResult(
            connection.startOptionalOperation(timeoutMillis, operation))
        .orElse(null);
  }
}
