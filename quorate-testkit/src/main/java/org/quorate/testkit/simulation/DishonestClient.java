package org.quorate.testkit.simulation;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Lists;
import com.google.common.collect.Table;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.quorate.api.Principal;
import org.quorate.api.TransactionId;
import org.quorate.protocol.AttemptIds;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.TransactionIdTag;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.SimulatedHost;

/** A member's client that runs modified code: it sends any message to any node. */
public final class DishonestClient {
  /** The IDs that the messages of one attempt carry. */
  public record AttemptName(ByteString transactionId, long attemptId, long nonce) {
    /** Returns the name in {@code request}. */
    public static AttemptName fromRequest(LockRequest request) {
      return new AttemptName(
          request.getTransactionId(), request.getAttemptId(), request.getAttemptNonce());
    }

    /** Returns the key of the transaction's receipt. */
    public ByteString getReceiptKey() {
      return Keys.getReceiptKey(transactionId);
    }
  }

  private final SimulatedCluster cluster;
  private final SimulatedClient client;
  private final Random random;
  private final TransactionIdTag tag;
  private final List<Envelope> receivedMessages = new ArrayList<>();
  private final Table<SimulatedHost, Long, Long> nonces = HashBasedTable.create();

  /** Starts a client of {@code member}, which may write, and so harm, {@code writableKeys}. */
  public DishonestClient(SimulatedCluster cluster, Principal member, List<String> writableKeys) {
    this.cluster = cluster;
    client = cluster.addClient(member);
    client.getHost().markDishonest();
    random = cluster.createRandom();
    tag = TransactionIdTag.createPortableTag(/* networkId= */ "").restrictTo(member);
    Set<ByteString> hashedKeys =
        Set.copyOf(Lists.transform(writableKeys, key -> Keys.computeKeyHash(Keys.encodeKey(key))));
    cluster.exemptKeys(
        key ->
            Keys.isReceiptKey(key)
                ? tag.matchesUuid(
                    TransactionId.fromByteArray(Keys.getTransactionId(key).toByteArray()).uuid())
                : hashedKeys.contains(Keys.computeKeyHash(key)));
    cluster
        .getNetwork()
        .addObserver(
            new MessageObserver() {
              @Override
              public void observeDelivery(Envelope envelope) {
                if (envelope.recipient().equals(client.getHost())) {
                  recordMessage(envelope);
                }
              }
            });
  }

  /** Returns the machine. */
  public SimulatedHost getHost() {
    return client.getHost();
  }

  /** Returns this client and every node. */
  public List<Peer> listPeers() {
    return Stream.concat(Stream.of(client), cluster.getNodes().stream())
        .map(peer -> peer.getHost().getPeer())
        .toList();
  }

  /** Returns every message that has reached this client. */
  public List<Envelope> getReceivedMessages() {
    return receivedMessages;
  }

  /** Returns whether a received message, other than a denial, contains {@code text}. */
  public boolean hasLearned(ByteString text) {
    return receivedMessages.stream()
        .map(Envelope::message)
        .anyMatch(
            message ->
                !message.hasForbidden()
                    && Bytes.indexOf(message.toByteArray(), text.toByteArray()) >= 0);
  }

  /** Returns the correct time as a timestamp. */
  public long getTimestamp() {
    return (SimulatedHost.START_EPOCH_MILLIS + cluster.getQueue().getMillis()) * 1_000;
  }

  /** Returns an attempt of a new ID of this member. */
  public AttemptName createAttempt() {
    return createAttempt(
        ByteString.copyFrom(
            new TransactionId(tag.drawUuid(getTimestamp() / 1_000, random)).toByteArray()));
  }

  /** Returns a new attempt of {@code transactionId}, whoever has created that. */
  public AttemptName createAttempt(ByteString transactionId) {
    long nonce = random.nextLong();
    return new AttemptName(transactionId, AttemptIds.computeAttemptId(transactionId, nonce), nonce);
  }

  /** Sends {@code message} to every node. */
  public void sendMessage(Message.Builder message) {
    sendMessage(message, cluster.getNodes());
  }

  /** Sends {@code message} under a new request ID. A delegation's step gets its session's nonce. */
  public void sendMessage(Message.Builder message, List<SimulatedNode> nodes) {
    message.setRequestId(random.nextLong());
    for (SimulatedNode node : nodes) {
      Message.Builder copy = message.build().toBuilder();
      if (copy.getDelegationRequest().getStepNumber() > 0) {
        copy.setDelegationRequest(
            copy.getDelegationRequest().toBuilder()
                .setNonce(
                    nonces
                        .row(node.getHost())
                        .getOrDefault(copy.getDelegationRequest().getDelegationId(), 0L)));
      }
      client.execute(() -> client.getSession().getContext().send(node.getHost().getPeer(), copy));
    }
  }

  private void recordMessage(Envelope envelope) {
    receivedMessages.add(envelope);
    long nonce = envelope.message().getDelegationReply().getNonce();
    if (nonce != 0) {
      nonces.put(envelope.sender(), envelope.message().getRequestId(), nonce);
    }
  }
}
