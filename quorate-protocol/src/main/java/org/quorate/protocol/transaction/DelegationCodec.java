package org.quorate.protocol.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.api.RefusalKind;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.Write;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Records;
import org.quorate.protocol.transaction.commit.FailedCondition;
import org.quorate.protocol.transaction.commit.RequestPlanner;
import org.quorate.protocol.wire.AdmissionLimit;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.DelegationReply;
import org.quorate.protocol.wire.DelegationRequest;
import org.quorate.protocol.wire.ProcedureResult;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.Record;

/** The wire form of a delegated request and of its result. */
public final class DelegationCodec {
  private DelegationCodec() {}

  /** Returns {@code request}, which also expects the versions and values of {@code readRecords}. */
  public static List<DelegationRequest.Entry> encodeRequest(
      TransactionRequest request, Map<ByteString, Record> readRecords) {
    Map<String, Long> versions = new LinkedHashMap<>(request.getExpectedVersions());
    readRecords.forEach((key, record) -> versions.put(key.toStringUtf8(), record.getVersion()));
    List<DelegationRequest.Entry> entries = new ArrayList<>();
    for (String key : Sets.union(request.getWrites().keySet(), versions.keySet())) {
      DelegationRequest.Entry.Builder entry = DelegationRequest.Entry.newBuilder().setKey(key);
      Optional.ofNullable(versions.get(key)).ifPresent(entry::setExpectedVersion);
      Optional.ofNullable(readRecords.get(Keys.encodeKey(key)))
          .map(Records::hashValue)
          .ifPresent(entry::setExpectedValueHash);
      Optional.ofNullable(request.getWrites().get(key))
          .map(DelegationCodec::encodeWrite)
          .ifPresent(entry::setChange);
      entries.add(entry.build());
    }
    return entries;
  }

  /**
   * Returns the request that {@code entries} encode.
   *
   * @throws IllegalArgumentException if it breaks one of the {@code Limits}
   */
  public static TransactionRequest decodeRequest(List<DelegationRequest.Entry> entries) {
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    for (DelegationRequest.Entry entry : entries) {
      if (entry.hasExpectedVersion()) {
        request.expect(entry.getKey(), entry.getExpectedVersion());
      }
      if (entry.hasChange()) {
        request.write(entry.getKey(), decodeWrite(entry.getChange()));
      }
    }
    return request.build();
  }

  /** Returns {@code keys}, each with its version and value hash in {@code knownRecords}, if any. */
  static List<DelegationRequest.Entry> encodeReads(
      Set<ByteString> keys, Map<ByteString, Record> knownRecords) {
    List<DelegationRequest.Entry> entries = new ArrayList<>();
    for (ByteString key : keys) {
      DelegationRequest.Entry.Builder entry =
          DelegationRequest.Entry.newBuilder().setKey(Keys.decodeKey(key));
      Record known = knownRecords.get(key);
      if (known != null) {
        entry.setExpectedVersion(known.getVersion()).setExpectedValueHash(Records.hashValue(known));
      }
      entries.add(entry.build());
    }
    return entries;
  }

  /** Returns the reply that reports {@code result}. */
  public static DelegationReply.Builder encodeResult(
      TransactionResult result, @Nullable AdmissionLimit limit) {
    DelegationReply.Builder reply = DelegationReply.newBuilder();
    if (result instanceof TransactionResult.Refused refused) {
      reply
          .setState(DelegationReply.State.REFUSED)
          .setReason(refused.reason().name())
          .setDetail(refused.detail());
      reply.setRequirement(Strings.nullToEmpty(refused.requirement()));
      if (limit != null) {
        reply.setLimit(limit);
      }
      if (refused.kind() != null) {
        reply.setKind(refused.kind().name()).setKey(requireNonNull(refused.key()));
      }
    } else if (result instanceof TransactionResult.Expired) {
      reply.setState(DelegationReply.State.EXPIRED);
    } else if (result instanceof TransactionResult.Committed committed) {
      reply.setState(DelegationReply.State.COMMITTED);
      if (committed.result() != null) {
        reply.setResult(encodeProcedureResult(committed.result()));
      }
    }
    return reply;
  }

  static TransactionResult decodeResult(TransactionId id, DelegationReply reply) {
    return switch (reply.getState()) {
      case COMMITTED ->
          new TransactionResult.Committed(
              id, /* byEarlierCall= */ false, decodeProcedureResult(reply.getResult()));
      case EXPIRED -> new TransactionResult.Expired(id);
      case REFUSED ->
          reply.getKind().isEmpty()
              ? new TransactionResult.Refused(
                  id,
                  RefusalReason.valueOf(reply.getReason()),
                  reply.getDetail(),
                  /* kind= */ null,
                  /* key= */ null,
                  Strings.emptyToNull(reply.getRequirement()))
              : new FailedCondition(
                      RefusalKind.valueOf(reply.getKind()), reply.getKey(), reply.getDetail())
                  .createRefusal(id);
      case UNKNOWN, RUNNING, READ, TOO_LARGE, UNRECOGNIZED -> new TransactionResult.Unknown(id);
    };
  }

  static ProcedureResult encodeProcedureResult(Object value) {
    ProcedureResult.Builder result = ProcedureResult.newBuilder();
    if (value instanceof String text) {
      return result.setText(text).build();
    }
    return (value instanceof Long number
            ? result.setInteger(number)
            : result.setBoolean((Boolean) value))
        .build();
  }

  static @Nullable Object decodeProcedureResult(ProcedureResult result) {
    return switch (result.getValueCase()) {
      case TEXT -> result.getText();
      case INTEGER -> result.getInteger();
      case BOOLEAN -> result.getBoolean();
      case VALUE_NOT_SET -> null;
    };
  }

  /** Returns the result of a call that has found the committed {@code receipt}. */
  static TransactionResult decodeCommit(TransactionId id, boolean byEarlierCall, Receipt receipt) {
    return new TransactionResult.Committed(
        id, byEarlierCall, decodeProcedureResult(receipt.getResult()));
  }

  private static Change encodeWrite(Write write) {
    Change.Replace.Builder replace = Change.Replace.newBuilder();
    if (write instanceof Write.Put put) {
      replace.setValue(UnsafeByteOperations.unsafeWrap(put.value()));
    } else if (write instanceof Write.Delete) {
      replace.setDelete(true);
    } else {
      return RequestPlanner.createGuardedChange(write);
    }
    return Change.newBuilder().setReplace(replace).build();
  }

  private static Write decodeWrite(Change change) {
    Change.Add add = change.getAdd();
    return switch (change.getKindCase()) {
      case ADD ->
          new Write.Add(
              add.getDelta(),
              add.hasMin() ? add.getMin() : Long.MIN_VALUE,
              add.hasMax() ? add.getMax() : Long.MAX_VALUE);
      case APPEND -> new Write.Append(change.getAppend().toByteArray());
      case REPLACE ->
          change.getReplace().getDelete()
              ? new Write.Delete(0)
              : new Write.Put(change.getReplace().getValue().toByteArray(), 0);
      default -> throw new IllegalArgumentException("delegated change has no kind");
    };
  }
}
