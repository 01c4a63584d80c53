package org.quorate.client;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import java.util.Set;
import org.quorate.api.ProcedureCall;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.transaction.RequestFingerprint;
import org.quorate.protocol.transaction.TransactionContext;

/** A transaction that is the same in every call of its ID. It is no part of the supported API. */
public sealed interface Submission {
  /** Returns the keys that it is known to check or write. */
  Set<String> listKeys();

  /** Returns the keys that it is known to write. */
  Set<String> listWrittenKeys();

  /** Returns the hash by which a receipt identifies it. */
  long computeFingerprint();

  /** Ends the execution {@code context} with it. */
  void submitTo(TransactionContext context);

  /** Commits it through the public method of {@code client}. */
  TransactionResult commitWith(RecordClient client, TransactionId id);

  /** Expected versions and writes. */
  record Request(TransactionRequest request) implements Submission {
    @Override
    public Set<String> listKeys() {
      return Sets.union(listWrittenKeys(), request.getExpectedVersions().keySet());
    }

    @Override
    public Set<String> listWrittenKeys() {
      return request.getWrites().keySet();
    }

    @Override
    public long computeFingerprint() {
      return RequestFingerprint.computeFingerprint(request);
    }

    @Override
    public void submitTo(TransactionContext context) {
      context.commit(request);
    }

    @Override
    public TransactionResult commitWith(RecordClient client, TransactionId id) {
      return client.commit(id, request);
    }
  }

  /** The call of a procedure, whose keys only the delegate learns. */
  record Procedure(ProcedureCall call) implements Submission {
    @Override
    public Set<String> listKeys() {
      return ImmutableSet.of();
    }

    @Override
    public Set<String> listWrittenKeys() {
      return ImmutableSet.of();
    }

    @Override
    public long computeFingerprint() {
      return RequestFingerprint.computeFingerprint(call);
    }

    @Override
    public void submitTo(TransactionContext context) {
      context.callProcedure();
    }

    @Override
    public TransactionResult commitWith(RecordClient client, TransactionId id) {
      return client.callProcedure(id, call.name(), call.arguments());
    }
  }
}
