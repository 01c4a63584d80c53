package org.quorate.protocol.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.protocol.transaction.ScriptedCall.KEY;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.quorate.api.Principal;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.Records;
import org.quorate.protocol.ScriptedOwners;
import org.quorate.protocol.SheddingRanks;
import org.quorate.protocol.wire.AdmissionLimit;
import org.quorate.protocol.wire.AdmissionReply;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.DelegationReply;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.ValueOfferReply;
import org.quorate.protocol.wire.Vote;

/** Whatever a call has started for one step ends when another step replaces it. */
class SupersededStepTest {
  @Test
  void backoffEndsWaitForAdmission() {
    ScriptedCall script = new ScriptedCall(Principal.ADMINISTRATOR);
    ScriptedOwners owners = script.owners;
    script.call.start(/* isConnected= */ true);
    script.commitAppend();
    owners.sendVotes(Vote.Kind.LATE);
    owners.advanceTime(0);
    owners.sendVotes(Vote.Kind.OVERLOADED);
    owners.advanceTime(IdRenewal.INTERVAL_MILLIS / 2);
    sendAdmissionReplies(
        owners,
        AdmissionReply.newBuilder()
            .setLimit(AdmissionLimit.newBuilder().setMaxDeferredRank(SheddingRanks.MAX_RANK)));
    owners.advanceTime(IdRenewal.INTERVAL_MILLIS / 2);

    // The attempt that renews the ID fails while the commit waits for its admission.
    owners.sendVotes(Vote.Kind.LATE);
    sendAdmissionReplies(owners, AdmissionReply.newBuilder());
    for (int index = 0; index < 10; index++) {
      sendAdmissionReplies(owners, AdmissionReply.newBuilder());
      owners.sendVotes(Vote.Kind.GRANTED);
      owners.advanceTime(50);
    }

    assertThat(owners.takeRequests())
        .filteredOn(request -> request.message().hasRegisterRequest())
        .extracting(request -> request.message().getRegisterRequest().getAttemptId())
        .satisfies(attemptIds -> assertThat(Set.copyOf(attemptIds)).hasSize(1));
  }

  @Test
  void snapshotEndsUploadWhoseCallbackHasRunEarly() {
    ScriptedCall script = new ScriptedCall(Principal.ADMINISTRATOR);
    ScriptedOwners owners = script.owners;
    script.call.start(/* isConnected= */ true);
    script
        .getExecution()
        .commit(
            TransactionRequest.newBuilder().put(KEY, new byte[20_000]).expect("other", 1).build());
    owners.sendVotes(Vote.Kind.GRANTED);
    owners.sendVotes(Vote.Kind.GRANTED);
    owners.advanceTime(0);
    script.sendOfferReplies(ValueOfferReply.Entry.newBuilder().setPieceMask(0b11));

    owners.sendVotes(Vote.Kind.STALE);
    owners.sendOutcome(AttemptOutcome.newBuilder().setDecision(Records.ABANDON));
    owners.sendRecords(Record.getDefaultInstance());
    owners.takeRequests();
    owners.advanceTime(5_000);

    assertThat(script.callbacks).containsExactly("execute", "Refused(CONFLICT)");
    assertThat(owners.takeRequests()).noneMatch(request -> request.message().hasValueOffer());
  }

  @Test
  void slowRerunNeitherRepeatsStaleRequestNorLocksReceipt() {
    ScriptedCall script = new ScriptedCall(ScriptedCall.MEMBER);
    ScriptedOwners owners = script.owners;
    script.call.start(/* isConnected= */ true);
    script.readNextKey();
    script.sendDelegatedRecord();
    script.commitAppend();
    // The second copy of each step leaves later.
    owners.advanceTime(1);
    owners.takeRequests();

    script.sendStaleReadRefusal();
    owners.advanceTime(IdRenewal.INTERVAL_MILLIS);

    assertThat(owners.takeRequests())
        .isNotEmpty()
        .allMatch(request -> request.message().hasDelegationNotice());
  }

  @Test
  void commitEndsInterruptedRead() {
    ScriptedCall script = new ScriptedCall(ScriptedCall.MEMBER);
    script.call.start(/* isConnected= */ true);
    script.readNextKey();
    script.sendNonce();

    script.commitAppend();
    script.owners.sendRecords(Record.getDefaultInstance());
    script.sendDelegationReplies(
        DelegationReply.newBuilder().setState(DelegationReply.State.COMMITTED));

    assertThat(script.callbacks).containsExactly("execute", "onDiscarded", "Committed");
  }

  private static void sendAdmissionReplies(ScriptedOwners owners, AdmissionReply.Builder reply) {
    owners.answerRequests(
        Message.BodyCase.ADMISSION_REQUEST,
        request -> Message.newBuilder().setAdmissionReply(reply));
  }
}
