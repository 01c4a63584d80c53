package org.quorate.testkit.scenario;

import com.google.protobuf.ByteString;
import org.quorate.protocol.Records;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.BarrierRequest;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.OutcomeRequest;
import org.quorate.protocol.wire.ReadRequest;
import org.quorate.protocol.wire.WatchRequest;
import org.quorate.testkit.simulation.DishonestClient.AttemptName;

/** Messages that a modified client builds itself. */
final class ForgedMessages {
  private ForgedMessages() {}

  static Message.Builder createOutcome(AttemptName attempt, long commitTimestamp) {
    return Message.newBuilder()
        .setOutcomeAnnouncement(
            Records.createOutcome(
                    attempt.transactionId(),
                    attempt.attemptId(),
                    commitTimestamp == 0 ? Records.ABANDON : Records.createCommit(commitTimestamp))
                .toBuilder()
                .setAttemptNonce(attempt.nonce()));
  }

  static Message.Builder createRelease(AttemptName attempt, ByteString key) {
    Message.Builder release = createOutcome(attempt, 0);
    return release.setOutcomeAnnouncement(
        release.getOutcomeAnnouncement().toBuilder()
            .addEntries(AttemptOutcome.Entry.newBuilder().setKey(key)));
  }

  static OutcomeRequest.Builder createQuery(AttemptName attempt) {
    return OutcomeRequest.newBuilder()
        .setTransactionId(attempt.transactionId())
        .setAttemptId(attempt.attemptId())
        .setAttemptNonce(attempt.nonce())
        .setEvidenceCopyCount(1);
  }

  static Message.Builder createRead(ByteString key, long timestamp) {
    return Message.newBuilder()
        .setReadRequest(
            ReadRequest.newBuilder()
                .setTimestamp(timestamp)
                .addEntries(ReadRequest.Entry.newBuilder().setKey(key)));
  }

  static Message.Builder createWatch(String key, long watchId) {
    return Message.newBuilder()
        .setWatchRequest(
            WatchRequest.newBuilder()
                .setWatchId(watchId)
                .setLeaseMillis(60_000)
                .addEntries(
                    WatchRequest.Entry.newBuilder()
                        .setKey(encodeText(key))
                        .setKnownTimestamp(Long.MAX_VALUE)));
  }

  static Message.Builder createBarrier(String key, long barrierId) {
    return Message.newBuilder()
        .setBarrierRequest(
            BarrierRequest.newBuilder()
                .setBarrierId(barrierId)
                .addKeys(encodeText(key))
                .setLeaseMillis(20_000));
  }

  static Change createPut(long expectedVersion, String value) {
    return Change.newBuilder()
        .setReplace(
            Change.Replace.newBuilder()
                .setExpectedVersion(expectedVersion)
                .setValue(encodeText(value)))
        .build();
  }

  static ByteString encodeText(String text) {
    return ByteString.copyFromUtf8(text);
  }
}
