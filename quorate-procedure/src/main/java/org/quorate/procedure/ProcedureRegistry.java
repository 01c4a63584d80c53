package org.quorate.procedure;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.quorate.api.Limits;
import org.quorate.api.ProcedureCall;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.client.RecordClient;

/**
 * The published procedures of a network, each of which is one record. It needs a client with the
 * full invite. A new name can be called at once; a replacement or a removal holds within 60 s.
 */
public final class ProcedureRegistry {
  /** The largest source of a procedure, in UTF-8 bytes. */
  public static final int MAX_SOURCE_BYTES = 16 * 1024;

  private final RecordClient client;

  /** Creates a view through {@code client}, which stays the caller's to close. */
  public ProcedureRegistry(RecordClient client) {
    this.client = client;
  }

  /**
   * Returns the request that publishes the JSON {@code source}, without contacting a node.
   *
   * @throws IllegalArgumentException if it is invalid; the message names the field
   */
  public static TransactionRequest createPublication(byte[] source) {
    String name = new CelProcedureCompiler().compileProcedure(source).getName();
    return TransactionRequest.newBuilder().put(createKey(name), source).build();
  }

  /** Returns the request that removes the procedure {@code name}, if there is one. */
  public static TransactionRequest createRemoval(String name) {
    return TransactionRequest.newBuilder().delete(createKey(name)).build();
  }

  /** Commits {@link #createPublication}, which replaces a procedure of the same name. */
  public TransactionResult publishProcedure(String source) {
    return commitRequest(createPublication(Limits.encodeText(source)));
  }

  /** Commits {@link #createRemoval}. */
  public TransactionResult removeProcedure(String name) {
    return commitRequest(createRemoval(name));
  }

  /** Returns the source of the procedure {@code name}, if it is published. */
  public Optional<String> findSource(String name) {
    return Optional.ofNullable(client.getRecord(createKey(name)).getString());
  }

  /** Returns the names of all published procedures, sorted. */
  public List<String> listNames() {
    List<String> names = new ArrayList<>();
    client.listAllRecords(
        ProcedureCall.KEY_PREFIX,
        (key, record) -> names.add(key.substring(ProcedureCall.KEY_PREFIX.length())));
    Collections.sort(names);
    return names;
  }

  static void checkSourceSize(byte[] source) {
    checkArgument(
        source.length <= MAX_SOURCE_BYTES,
        "the procedure has more than %s bytes, which is the limit",
        MAX_SOURCE_BYTES);
  }

  private TransactionResult commitRequest(TransactionRequest request) {
    return client.commit(client.createTransactionId(request.getWrites().keySet()), request);
  }

  private static String createKey(String name) {
    return ProcedureCall.KEY_PREFIX + ProcedureCall.checkName("procedure", name);
  }
}
