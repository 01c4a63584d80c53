package org.quorate.protocol.transaction;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import org.quorate.api.Permission;
import org.quorate.api.Principal;
import org.quorate.api.RefusalKind;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.Keys;
import org.quorate.protocol.ScriptedOwners;
import org.quorate.protocol.SheddingRanks;
import org.quorate.protocol.rpc.Admission;
import org.quorate.protocol.wire.DelegationReply;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.ValueOfferReply;

/** A {@link TransactionCall} whose body and owners do only what a test says. */
final class ScriptedCall {
  static final String KEY = "balance";
  static final long TIMEOUT_MILLIS = 60_000;

  /** May update every key, but lock none. */
  static final Principal MEMBER =
      Principal.createMember("ada", List.of(Permission.parse("read,append:*")));

  final ScriptedOwners owners;
  final TransactionCall call;

  /** The callbacks that the body and the caller have received, in order. */
  final List<String> callbacks = new ArrayList<>();

  private final List<TransactionContext> executions = new ArrayList<>();
  private int readCount;

  ScriptedCall(Principal principal) {
    owners = new ScriptedOwners(principal);
    call =
        new TransactionCall(
            owners.getContext(),
            owners.createIdOutsideShard(Keys.encodeKey(KEY)),
            /* isOnlyUse= */ true,
            TIMEOUT_MILLIS,
            new CallSpec(
                execution -> {
                  executions.add(execution);
                  readCount = 0;
                  callbacks.add("execute");
                }),
            result ->
                callbacks.add(
                    result instanceof TransactionResult.Refused refused
                        ? "Refused(" + refused.reason() + ")"
                        : result.getClass().getSimpleName()));
    call.setAdmission(new Admission(owners.getContext(), SheddingRanks.MIN_RANK, TIMEOUT_MILLIS));
  }

  TransactionContext getExecution() {
    return Iterables.getLast(executions);
  }

  /** Reads {@link #KEY} in the first read of an execution, and a new key in each later one. */
  void readNextKey() {
    String key = readCount++ == 0 ? KEY : KEY + readCount;
    getExecution()
        .read(
            List.of(key),
            records -> callbacks.add("onRecords"),
            () -> callbacks.add("onDiscarded"));
  }

  void commitAppend() {
    getExecution().commit(TransactionRequest.newBuilder().append(KEY, "1").build());
  }

  void sendDelegationReplies(DelegationReply.Builder reply) {
    owners.answerRequests(
        Message.BodyCase.DELEGATION_REQUEST,
        request ->
            Message.newBuilder()
                .setDelegationReply(
                    reply
                        .setNonce(1)
                        .setStepNumber(request.message().getDelegationRequest().getStepNumber())));
  }

  void sendNonce() {
    sendDelegationReplies(DelegationReply.newBuilder());
  }

  void sendDelegatedRecord() {
    sendNonce();
    sendDelegationReplies(
        DelegationReply.newBuilder()
            .setState(DelegationReply.State.READ)
            .addRecords(Record.newBuilder().setKey(Keys.encodeKey(KEY))));
  }

  void sendOfferReplies(ValueOfferReply.Entry.Builder entry) {
    entry.setKey(Keys.encodeKey(KEY));
    owners.answerRequests(
        Message.BodyCase.VALUE_OFFER,
        request ->
            Message.newBuilder()
                .setValueOfferReply(
                    ValueOfferReply.newBuilder().addEntries(entry.setVoter(request.voter()))));
  }

  void sendStaleReadRefusal() {
    sendDelegationReplies(
        DelegationReply.newBuilder()
            .setState(DelegationReply.State.REFUSED)
            .setKind(RefusalKind.VERSION_MISMATCH.name())
            .setKey(KEY));
  }
}
