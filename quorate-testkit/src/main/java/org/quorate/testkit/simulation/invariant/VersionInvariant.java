package org.quorate.testkit.simulation.invariant;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.quorate.node.state.OutcomeBlocks;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReadReply;
import org.quorate.protocol.wire.ReadRequest;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Vote;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.MessageTracer;
import org.quorate.testkit.simulation.network.SimulatedHost;

/**
 * Each version of a record has one value. Only the reply to a member's read without a timestamp may
 * omit a receipt's fingerprint.
 */
public final class VersionInvariant implements MessageObserver {
  private record Version(ByteString key, long version) {
    @Override
    public String toString() {
      return "version " + version + " of " + MessageTracer.formatKey(key);
    }
  }

  private final WriteOnceMap<Version, Optional<ByteString>> values =
      new WriteOnceMap<>("two_values");

  private record Request(ByteString senderKey, long requestId) {}

  private final WriteOnceMap<Version, Receipt> redactedReceipts = new WriteOnceMap<>("two_values");
  private final Set<Request> timestampedReceiptReads = new HashSet<>();
  private final Predicate<ByteString> isExempt;

  /** Creates a check of the keys that fail {@code isExempt}. */
  public VersionInvariant(Predicate<ByteString> isExempt) {
    this.isExempt = isExempt;
  }

  @Override
  public void observeSend(SimulatedHost sender, Peer recipient, Message message) {
    switch (message.getBodyCase()) {
      case READ_REQUEST -> {
        ReadRequest request = message.getReadRequest();
        if (request.getTimestamp() != 0
            && request.getEntriesList().stream()
                .anyMatch(entry -> Keys.isReceiptKey(entry.getKey()))) {
          timestampedReceiptReads.add(
              new Request(sender.getPeer().publicKey(), message.getRequestId()));
        }
      }
      case READ_REPLY -> {
        boolean mayOmitFingerprint =
            recipient.principal().isMember()
                && !timestampedReceiptReads.contains(
                    new Request(recipient.publicKey(), message.getRequestId()));
        for (ReadReply.Entry entry : message.getReadReply().getEntriesList()) {
          // A reply may omit values, so an absent one does not show a tombstone.
          if (entry.getRecord().hasValue()) {
            checkRecord(entry.getRecord(), sender, mayOmitFingerprint);
          }
        }
      }
      case VOTES -> {
        for (Vote vote : message.getVotes().getVotesList()) {
          if (vote.getRecord().hasValue()) {
            checkRecord(vote.getRecord().toBuilder().setKey(vote.getKey()).build(), sender);
          }
        }
      }
      case FETCH_REPLY ->
          message.getFetchReply().getRecordsList().forEach(record -> checkRecord(record, sender));
      case REPAIR ->
          message.getRepair().getRecordsList().forEach(record -> checkRecord(record, sender));
      case RANGE_REPLY -> {
        message.getRangeReply().getRecordsList().forEach(record -> checkRecord(record, sender));
        for (ByteString block : message.getRangeReply().getOutcomeBlocksList()) {
          OutcomeBlocks.decodeBlock(block).forEach(row -> checkRecord(row.parseRecord(), sender));
        }
      }
      case DELTA_REPLY ->
          message
              .getDeltaReply()
              .getRowsList()
              .forEach(row -> checkRecord(row.getRecord(), sender));
      default -> {}
    }
  }

  private void checkRecord(Record record, SimulatedHost sender) {
    checkRecord(record, sender, /* mayOmitFingerprint= */ false);
  }

  private void checkRecord(Record record, SimulatedHost sender, boolean mayOmitFingerprint) {
    ByteString key = record.getKey();
    if (isExempt.test(key)) {
      return;
    }
    if (Keys.isReceiptKey(key) && record.hasValue()) {
      Receipt receipt = Records.parseReceipt(record);
      Receipt redacted = Records.redactReceipt(receipt);
      redactedReceipts.checkValue(new Version(key, record.getVersion()), redacted, sender);
      if (mayOmitFingerprint && receipt.equals(redacted)) {
        return;
      }
    }
    // A copied tombstone has only the hashed key.
    values.checkValue(
        new Version(Keys.isReceiptKey(key) ? key : Keys.computeKeyHash(key), record.getVersion()),
        record.hasValue() ? Optional.of(record.getValue()) : Optional.empty(),
        sender);
  }
}
