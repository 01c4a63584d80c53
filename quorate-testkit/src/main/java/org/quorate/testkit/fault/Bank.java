package org.quorate.testkit.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Outcome;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.api.Write;
import org.quorate.client.QuorateClient;
import org.quorate.client.Transaction;
import org.quorate.client.UnavailableException;
import org.quorate.testkit.history.CallRecorder;
import org.quorate.testkit.history.CallResult;
import org.quorate.testkit.history.HistoryRecorder;
import org.quorate.testkit.history.Operation;

/** Makes, records and checks the workload's calls on behalf of any client. Thread-safe. */
final class Bank {
  private static final int AUDIT_BATCH_SIZE = 64;
  private static final int RESTORED_RETRY_COUNT = 20;

  private final RunLog log;
  private final HistoryRecorder recorder;
  private final BankInvariants invariants;
  private final List<Transfer> transfers = new ArrayList<>();

  /** One call with a transfer's ID. */
  record Call(Transfer transfer, int number, CallRecorder history) {}

  /** Thrown by a transaction function to cancel its transaction. */
  private static final class InsufficientBalanceException extends RuntimeException {
    private static final long serialVersionUID = 1;

    InsufficientBalanceException() {
      super(null, null, /* enableSuppression= */ true, /* writableStackTrace= */ false);
    }
  }

  Bank(RunLog log) {
    this.log = log;
    recorder = log.getRecorder();
    invariants = new BankInvariants(log);
  }

  void createAccounts(QuorateClient client) throws IOException {
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    Transfer.ACCOUNT_KEYS.forEach(key -> request.put(key, Long.toString(Transfer.INITIAL_BALANCE)));
    TransactionResult result = client.commit(client.createTransactionId(), request.build());
    if (!(result instanceof TransactionResult.Committed)) {
      throw new IOException("cannot create the accounts: " + result);
    }
    recorder.declareLedgers(Transfer.LEDGER_PREFIX);
    recorder.recordInitialRecords(client.getSnapshot(Transfer.ACCOUNT_KEYS));
    recorder.recordOperation(
        new Operation.ConservedSum(
            Transfer.ACCOUNT_PREFIX, Transfer.ACCOUNT_COUNT, BankInvariants.TOTAL_BALANCE));
  }

  synchronized Transfer createTransfer(TransactionId id, Transfer.Style style, Random random) {
    Transfer transfer = new Transfer(transfers.size(), id, style, random);
    transfers.add(transfer);
    return transfer;
  }

  /** Starts to record a call. The request of a guarded transfer is recorded with it. */
  Call startCall(long clientNumber, Transfer transfer) {
    Call call =
        new Call(transfer, transfer.startCall(), recorder.startCall(clientNumber, transfer.id));
    if (transfer.style == Transfer.Style.GUARDED) {
      call.history().recordRequest(transfer.createGuardedRequest());
    }
    log.addCount("same_id_retries", call.number() > 1 ? 1 : 0);
    return call;
  }

  /** Ends {@code call} with {@code result}, which is null if its coordinator died. */
  void finishCall(Call call, @Nullable TransactionResult result) {
    CallResult recorded = result == null ? CallResult.NONE : CallResult.fromResult(result);
    if (result == null) {
      call.history().finishWithoutResult();
    } else {
      call.history().finishWithResult(result);
    }
    call.transfer().recordResult(call.number(), recorded);
    log.addCount("results." + recorded, 1);
    if (recorded == CallResult.EXPIRED) {
      log.addViolation(call.transfer() + " is reported as expired within the retention period");
    }
  }

  void runTransfer(long clientNumber, QuorateClient client, Transfer transfer) {
    Call call = startCall(clientNumber, transfer);
    List<String> keys = getSnapshotKeys(transfer);
    Map<String, VersionedValue> seenRecords = invariants.getSeenRecords(keys);
    TransactionResult result;
    try {
      result =
          transfer.style == Transfer.Style.GUARDED
              ? client.commit(transfer.id, transfer.createGuardedRequest())
              : client.runTransaction(
                  transfer.id, transaction -> executeTransfer(call, seenRecords, transaction));
    } catch (InsufficientBalanceException exception) {
      result = new TransactionResult.Refused(transfer.id, RefusalReason.ABORTED, "cancelled");
    }
    finishCall(call, result);
  }

  void resolveOutcome(
      long clientNumber, Transfer transfer, Function<TransactionId, Outcome> resolver) {
    long startMicros = log.getMicros();
    Outcome outcome = resolver.apply(transfer.id);
    recorder.recordResolution(clientNumber, transfer.id, startMicros, outcome);
    transfer.recordOutcome(outcome);
    log.addCount("resolutions." + outcome, 1);
  }

  /**
   * Reads and checks all accounts together with the ledger and the marker of {@code transfer}.
   *
   * @param reader returns no records, or throws, if the store is unavailable
   */
  void readSnapshot(
      long clientNumber,
      Transfer transfer,
      Function<List<String>, Map<String, VersionedValue>> reader) {
    List<String> keys = getSnapshotKeys(transfer);
    Map<String, VersionedValue> seenRecords = invariants.getSeenRecords(keys);
    boolean wasCommitted = transfer.isReportedCommitted();
    long startMicros = log.getMicros();
    Map<String, VersionedValue> records;
    try {
      records = reader.apply(keys);
    } catch (UnavailableException exception) {
      records = Map.of();
    }
    log.addCount(records.isEmpty() ? "snapshots.unavailable" : "snapshots.returned", 1);
    if (!records.isEmpty()) {
      recorder.recordSnapshot(clientNumber, startMicros, records);
      invariants.checkRead(seenRecords, records);
      invariants.checkTransfer(transfer, wasCommitted, records);
    }
  }

  /** Reads every record and checks the final state. No transaction may be in progress. */
  synchronized void auditRecords(QuorateClient client) {
    Set<String> keys = collectKeys(transfers);
    Map<String, VersionedValue> records = new HashMap<>();
    for (List<String> batch : Iterables.partition(keys, AUDIT_BATCH_SIZE)) {
      long startMicros = log.getMicros();
      Map<String, VersionedValue> batchRecords = client.getSnapshot(batch);
      recorder.recordAudit(startMicros, batchRecords);
      records.putAll(batchRecords);
    }
    invariants.checkRead(invariants.getSeenRecords(keys), records);
    invariants.checkFinalState(transfers, records);
    log.addCount("checks.audited_transfers", transfers.size());
  }

  synchronized List<Transfer> listAcknowledgedTransfers() {
    return transfers.stream().filter(Transfer::isReportedCommitted).toList();
  }

  /**
   * Checks a network that was restored from an export: it has whole transfers only, all of {@code
   * acknowledged} among them, and applies none of their IDs again.
   */
  void checkRestoredRecords(QuorateClient client, List<Transfer> acknowledged) {
    List<Transfer> started;
    synchronized (this) {
      started = List.copyOf(transfers);
    }
    Map<String, VersionedValue> records = new HashMap<>();
    for (List<String> batch : Iterables.partition(collectKeys(started), AUDIT_BATCH_SIZE)) {
      records.putAll(client.getSnapshot(batch));
    }
    BankInvariants restored = new BankInvariants(log);
    restored.checkRead(restored.getSeenRecords(records.keySet()), records);
    Set<Transfer> required = Set.copyOf(acknowledged);
    List<Transfer> applied =
        started.stream()
            .filter(
                transfer -> restored.checkTransfer(transfer, required.contains(transfer), records))
            .toList();
    for (Transfer transfer : Iterables.limit(Lists.reverse(applied), RESTORED_RETRY_COUNT)) {
      TransactionResult result = client.commit(transfer.id, transfer.createGuardedRequest());
      log.addCount("restore.retries", 1);
      if (!(result instanceof TransactionResult.Expired)) {
        log.addViolation("a retry of " + transfer + " after its import returned " + result);
      }
    }
  }

  private static Set<String> collectKeys(List<Transfer> transfers) {
    Set<String> keys = new LinkedHashSet<>();
    transfers.forEach(transfer -> keys.addAll(getSnapshotKeys(transfer)));
    return keys;
  }

  private static List<String> getSnapshotKeys(Transfer transfer) {
    List<String> keys = new ArrayList<>(Transfer.ACCOUNT_KEYS);
    Collections.addAll(keys, transfer.getLedgerKey(), transfer.getMarkerKey());
    return keys;
  }

  private void executeTransfer(
      Call call, Map<String, VersionedValue> seenRecords, Transaction transaction) {
    Transfer transfer = call.transfer();
    String ledgerKey = transfer.getLedgerKey();
    List<List<String>> reads =
        switch (transfer.style) {
          case CHECKED -> List.of(List.of(transfer.sourceKey, transfer.targetKey, ledgerKey));
          case READS_ALL -> Lists.partition(Transfer.ACCOUNT_KEYS, Transfer.ACCOUNT_COUNT / 2);
          default -> List.of(List.of(transfer.sourceKey));
        };
    call.history().startExecution();
    Map<String, VersionedValue> records = new HashMap<>();
    for (List<String> keys : reads) {
      Map<String, VersionedValue> returned = transaction.getAll(keys);
      call.history().recordReads(returned);
      records.putAll(returned);
    }
    invariants.checkRead(seenRecords, records);
    if (BankInvariants.parseBalance(records, transfer.sourceKey) < transfer.amount) {
      throw new InsufficientBalanceException();
    }
    // Each guarded update of a record that was read becomes a version-checked put.
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    transfer
        .createGuardedRequest()
        .getWrites()
        .forEach((key, write) -> request.write(key, convertWrite(key, write, records)));
    call.history().recordRequest(request.build());
    request.build().getWrites().forEach((key, write) -> applyWrite(transaction, key, write));
  }

  private static Write convertWrite(String key, Write write, Map<String, VersionedValue> records) {
    if (!records.containsKey(key)) {
      return write;
    }
    String value =
        write instanceof Write.Add add
            ? Long.toString(BankInvariants.parseBalance(records, key) + add.delta())
            : BankInvariants.getText(records, key)
                + new String(((Write.Append) write).suffix(), UTF_8);
    return new Write.Put(value.getBytes(UTF_8), 0);
  }

  private static void applyWrite(Transaction transaction, String key, Write write) {
    if (write instanceof Write.Put put) {
      transaction.put(key, put.value());
    } else if (write instanceof Write.Add add) {
      transaction.add(key, add.delta(), add.min(), add.max());
    } else {
      transaction.append(key, ((Write.Append) write).suffix());
    }
  }
}
