package org.quorate.node.revocation;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.quorate.protocol.Credentials;
import org.quorate.protocol.Peer;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.CoalescedTask;
import org.quorate.protocol.runtime.MessageHandler;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Revocation;
import org.quorate.protocol.wire.RevocationNotice;
import org.quorate.protocol.wire.RevocationReply;
import org.quorate.protocol.wire.RevocationRequest;

/**
 * Spreads revocations. A node forwards each new one to a few peers, which reaches nearly every node
 * within seconds. It also compares digests with a random peer at intervals, and soon after its
 * start, and pulls the buckets that differ.
 */
public final class RevocationGossip {
  private static final long FIRST_PROBE_MILLIS = 250;
  private static final long PROBE_INTERVAL_MILLIS = 15_000;
  private static final long FORWARD_DELAY_MILLIS = 100;
  private static final long PULL_TIMEOUT_MILLIS = 5_000;

  /** A new node is in the routing tables of its neighbors only, so random peers would miss it. */
  private static final int NEIGHBOR_FANOUT = 3;

  private static final int RANDOM_FANOUT = 4;

  private static final int NOTICE_SIZE = Credentials.MAX_NOTICE_REVOCATION_COUNT;

  /** Peers pull whatever exceeds this. */
  private static final int MAX_UNFORWARDED_COUNT = 4 * NOTICE_SIZE;

  /** A page ends with the bucket that takes it past this size. */
  private static final int PAGE_SIZE = 1_024;

  private static final int SIGNATURE_CHECKS_PER_TASK = 32;

  private final PeerContext context;
  private final long machineId;
  private final RevocationTable table;
  private final RevocationCatchUp catchUp;
  private final IntSupplier newestSecretNumber;
  private final Supplier<List<Peer>> peersByDistance;
  private final List<Revocation> unforwarded = new ArrayList<>();
  private final CoalescedTask forwarding;
  private boolean isPulling;

  /** Creates the gossip among {@code peersByDistance}, the known nodes with the closest first. */
  public RevocationGossip(
      PeerContext context,
      long machineId,
      RevocationTable table,
      RevocationCatchUp catchUp,
      IntSupplier newestSecretNumber,
      Supplier<List<Peer>> peersByDistance) {
    this.context = context;
    this.machineId = machineId;
    this.table = table;
    this.catchUp = catchUp;
    this.newestSecretNumber = newestSecretNumber;
    this.peersByDistance = peersByDistance;
    forwarding =
        new CoalescedTask(
            context.environment().scheduler(), FORWARD_DELAY_MILLIS, this::forwardRevocations);
  }

  /** Starts the comparison of digests. */
  public void start() {
    sendProbe(FIRST_PROBE_MILLIS);
  }

  /** Returns the handler of each kind of message about revocations. */
  public Map<Message.BodyCase, MessageHandler> getHandlers() {
    return ImmutableMap.of(
        Message.BodyCase.REVOCATION_NOTICE,
        this::handleNotice,
        Message.BodyCase.REVOCATION_REQUEST,
        this::handleRequest);
  }

  /** Handles the {@code digest} in a reply of {@code peer}, which runs on another machine. */
  public void observeDigest(long peerMachineId, Peer peer, long digest, boolean hasCaughtUp) {
    catchUp.recordDigest(new RevocationCatchUp.Source(peerMachineId, peer, digest, hasCaughtUp));
    continueCatchUp();
  }

  private void continueCatchUp() {
    RevocationCatchUp.Source source = catchUp.selectSource();
    if (source != null) {
      startPull(source.peer(), hasSucceeded -> catchUp.recordPull(source, hasSucceeded));
    }
  }

  /** Does nothing while another pull is running. */
  private void startPull(Peer source, Consumer<Boolean> callback) {
    if (isPulling) {
      return;
    }
    isPulling = true;
    pullBuckets(
        source,
        /* firstBucket= */ 0,
        hasSucceeded -> {
          isPulling = false;
          callback.accept(hasSucceeded);
          continueCatchUp();
        });
  }

  private void sendProbe(long delayMillis) {
    List<Peer> peers = peersByDistance.get();
    if (!peers.isEmpty()) {
      sendDigest(
          peers.get(context.environment().random().nextInt(peers.size())), /* isProbe= */ true);
    }
    long nextDelayMillis =
        peers.isEmpty() ? FIRST_PROBE_MILLIS : Math.min(4 * delayMillis, PROBE_INTERVAL_MILLIS);
    context.environment().scheduler().schedule(nextDelayMillis, () -> sendProbe(nextDelayMillis));
  }

  private void sendDigest(Peer peer, boolean isProbe) {
    sendNotice(
        peer, RevocationNotice.newBuilder().setDigest(table.getDigest()).setIsProbe(isProbe));
  }

  private void sendNotice(Peer peer, RevocationNotice.Builder notice) {
    context
        .environment()
        .network()
        .send(peer, Message.newBuilder().setRevocationNotice(notice).build());
  }

  private void handleNotice(Peer sender, Message message) {
    RevocationNotice notice = message.getRevocationNotice();
    checkArgument(
        notice.getRevocationsCount() <= NOTICE_SIZE,
        "notice has %s revocations; the limit is %s",
        notice.getRevocationsCount(),
        NOTICE_SIZE);
    String problem = addRevocations(notice.getRevocationsList());
    if (message.getRequestId() != 0) {
      table.syncRevocations(
          () ->
              context.sendReply(
                  sender,
                  message,
                  Message.newBuilder()
                      .setRevocationReply(
                          RevocationReply.newBuilder()
                              .setMachineId(machineId)
                              .setNewestSecretNumber(newestSecretNumber.getAsInt())
                              .setPostdatedMillis(
                                  table.getPostdatedMillis(notice.getRevocationsList()))
                              .setProblem(problem))));
    }
    if (notice.hasDigest() && notice.getDigest() != table.getDigest()) {
      if (notice.getIsProbe()) {
        sendDigest(sender, /* isProbe= */ false);
      }
      startPull(sender, hasSucceeded -> {});
    }
  }

  /** Returns why one of {@code revocations} was not stored, or an empty string. */
  private String addRevocations(List<Revocation> revocations) {
    String problem = "";
    for (Revocation revocation : revocations) {
      try {
        if (table.addRevocation(revocation)) {
          context.countEvent("revocations_stored");
          if (unforwarded.size() < MAX_UNFORWARDED_COUNT) {
            unforwarded.add(revocation);
          }
        }
      } catch (IllegalArgumentException exception) {
        context.countEvent("revocations_rejected");
        problem = String.valueOf(exception.getMessage());
      }
    }
    forwarding.scheduleIf(!unforwarded.isEmpty());
    return problem;
  }

  private void forwardRevocations() {
    table.syncRevocations(() -> {});
    List<Peer> peers = new ArrayList<>(peersByDistance.get());
    Collections.shuffle(
        peers.subList(Math.min(NEIGHBOR_FANOUT, peers.size()), peers.size()),
        context.environment().random());
    for (Peer peer : Iterables.limit(peers, NEIGHBOR_FANOUT + RANDOM_FANOUT)) {
      for (List<Revocation> batch : Lists.partition(unforwarded, NOTICE_SIZE)) {
        sendNotice(peer, RevocationNotice.newBuilder().addAllRevocations(batch));
      }
    }
    unforwarded.clear();
  }

  private void pullBuckets(Peer source, int firstBucket, Consumer<Boolean> callback) {
    if (firstBucket >= RevocationTable.BUCKET_COUNT) {
      callback.accept(true);
      return;
    }
    RevocationRequest.Builder request = RevocationRequest.newBuilder().setFirstBucket(firstBucket);
    for (int bucket = firstBucket; bucket < RevocationTable.BUCKET_COUNT; bucket++) {
      request.addBucketDigests(table.getBucketDigest(bucket));
    }
    context
        .requester()
        .call(
            source,
            Message.newBuilder().setRevocationRequest(request),
            PULL_TIMEOUT_MILLIS,
            reply -> {
              if (reply == null || reply.getRevocationReply().getNextBucket() <= firstBucket) {
                callback.accept(false);
              } else {
                addPage(source, reply.getRevocationReply(), 0, callback);
              }
            });
  }

  private void addPage(
      Peer source, RevocationReply page, int startIndex, Consumer<Boolean> callback) {
    int endIndex = Math.min(startIndex + SIGNATURE_CHECKS_PER_TASK, page.getRevocationsCount());
    addRevocations(page.getRevocationsList().subList(startIndex, endIndex));
    if (endIndex < page.getRevocationsCount()) {
      context
          .environment()
          .scheduler()
          .schedule(
              1 + context.environment().load().getDelayMillis(),
              () -> addPage(source, page, endIndex, callback));
    } else {
      pullBuckets(source, page.getNextBucket(), callback);
    }
  }

  private void handleRequest(Peer sender, Message message) {
    RevocationRequest request = message.getRevocationRequest();
    int bucket = request.getFirstBucket();
    checkArgument(
        bucket >= 0 && bucket + request.getBucketDigestsCount() == RevocationTable.BUCKET_COUNT,
        "request has %s digests from bucket %s",
        request.getBucketDigestsCount(),
        bucket);
    RevocationReply.Builder page = RevocationReply.newBuilder();
    for (;
        bucket < RevocationTable.BUCKET_COUNT && page.getRevocationsCount() < PAGE_SIZE;
        bucket++) {
      if (table.getBucketDigest(bucket)
          != request.getBucketDigests(bucket - request.getFirstBucket())) {
        page.addAllRevocations(table.readBucket(bucket));
      }
    }
    context.sendReply(
        sender, message, Message.newBuilder().setRevocationReply(page.setNextBucket(bucket)));
  }
}
