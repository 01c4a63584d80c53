package org.quorate.testkit.workload;

import com.google.common.collect.Maps;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ProcedureCall;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;

/**
 * What one booking does.
 *
 * @param amounts the amount of each record, by index. Those outside ledgers sum to zero.
 * @param readSteps the keys of each successive read. The other records get guarded updates.
 * @param declaredKeys the keys of guarded updates that are declared before the last read
 * @param functionMillis how long the function runs after its reads
 * @param declines whether the function then declines
 * @param procedureCall replaces the function, and then {@code amounts} only names the records
 */
record BookingPlan(
    Map<Integer, Long> amounts,
    List<List<String>> readSteps,
    List<String> declaredKeys,
    int functionMillis,
    boolean declines,
    @Nullable ProcedureCall procedureCall) {
  List<String> listKeys(Dataset dataset) {
    return amounts.keySet().stream().map(dataset::getKey).toList();
  }

  /**
   * Returns the keys that the function has named when its first read, or else its commit, starts.
   */
  List<String> listFirstKeys(Dataset dataset) {
    if (procedureCall != null) {
      return List.of();
    }
    return readSteps.isEmpty() || (readSteps.size() == 1 && !declaredKeys.isEmpty())
        ? listKeys(dataset)
        : readSteps.get(0);
  }

  /** Returns the amounts of the declared keys that are credited with no guard. */
  Map<String, Long> listCredits(Dataset dataset) {
    Map<String, Long> credits = new LinkedHashMap<>();
    Maps.filterKeys(amounts, dataset::isBusyAccount)
        .forEach((index, amount) -> credits.put(dataset.getKey(index), amount));
    return Maps.filterKeys(credits, declaredKeys::contains);
  }

  /** Puts the {@code records} that were read, and sends guarded updates to the others. */
  TransactionRequest createRequest(
      Dataset dataset, TransactionId id, Map<String, VersionedValue> records) {
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    String writer = id.toString();
    amounts.forEach(
        (index, amount) -> {
          String key = dataset.getKey(index);
          VersionedValue record = records.get(key);
          if (record != null) {
            request.put(
                key, dataset.encodeValue(index, Dataset.decodeBalance(record) + amount, writer));
          } else if (dataset.isLedger(index)) {
            request.append(key, "booked " + writer + "\n");
          } else if (dataset.isBusyAccount(index)) {
            request.add(key, amount);
          } else {
            request.add(key, amount, 0, Long.MAX_VALUE);
          }
        });
    return request.build();
  }
}
