package org.quorate.testkit.simulation.swarm;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.quorate.api.Limits;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.api.Write;
import org.quorate.protocol.LargeValues;
import org.quorate.protocol.transaction.TransactionBody;
import org.quorate.protocol.transaction.TransactionContext;

/**
 * Draws keys and writes. Items hold unique values, counters hold numbers near their bounds, and
 * ledgers are appended to. Every key starts absent.
 */
final class TransactionGenerator {
  static final String LEDGER_PREFIX = "ledger/";

  /** Keys that the workload never writes, spread over the shards. */
  static final List<String> PROBE_KEYS =
      IntStream.range(0, 16).mapToObj(index -> "probe/" + index).toList();

  private static final String ITEM_PREFIX = "item/";
  private static final String COUNTER_PREFIX = "counter/";
  private static final int COUNTER_BOUND = 20;

  private final WorkloadPlan plan;
  private final boolean hasPartitions;
  private final Choices choices;
  private final List<String> allKeys = new ArrayList<>();
  private int valueCount;

  TransactionGenerator(WorkloadPlan plan, boolean hasPartitions, Choices choices) {
    this.hasPartitions = hasPartitions;
    this.plan = plan;
    this.choices = choices;
    addKeys(ITEM_PREFIX, plan.itemCount());
    addKeys(COUNTER_PREFIX, plan.counterCount());
    addKeys(LEDGER_PREFIX, plan.ledgerCount());
  }

  List<String> getAllKeys() {
    return allKeys;
  }

  List<String> getLedgerKeys() {
    return allKeys.stream().filter(key -> key.startsWith(LEDGER_PREFIX)).toList();
  }

  List<String> drawKeys() {
    if (plan.reachesLimits() && choices.drawChance(0.8)) {
      return List.copyOf(choices.drawElements(allKeys, Limits.MAX_RECORD_COUNT));
    }
    Set<String> keys = new LinkedHashSet<>();
    for (int count = choices.drawInteger(1, plan.maxKeysPerTransaction()); count > 0; count--) {
      String key = choices.drawElement(allKeys);
      keys.add(
          choices.drawChance(plan.hotFraction())
              ? createKey(key.substring(0, key.indexOf('/') + 1), 0)
              : key);
    }
    return List.copyOf(keys);
  }

  /**
   * Draws a function that reads some of its keys, in one or more steps, and writes most. A rerun
   * may read, declare and write other keys. The result takes an executor for each step after a
   * read.
   */
  BiConsumer<TransactionContext, Executor> drawFunction() {
    return choices.drawChance(plan.redrawFraction())
        ? (context, executor) -> drawFunctionOnFixedKeys().accept(context, executor)
        : drawFunctionOnFixedKeys();
  }

  private BiConsumer<TransactionContext, Executor> drawFunctionOnFixedKeys() {
    List<String> keys = drawKeys();
    List<String> usualReadKeys = drawReadKeys(keys);
    int stepSize =
        choices.drawChance(plan.stepwiseFraction()) ? Math.max(1, keys.size() / 8) : keys.size();
    boolean cancels = choices.drawChance(plan.declineFraction());
    List<String> declaredKeys =
        choices.drawElement(
            List.of(
                List.of(),
                List.of(),
                keys,
                choices.drawSubset(keys),
                plan.reachesLimits() ? keys : drawKeys()));
    Map<String, Long> credits = drawCredits(keys);
    return (context, executor) -> {
      List<String> readKeys = choices.drawChance(0.3) ? drawReadKeys(keys) : usualReadKeys;
      context.declareWrites(declaredKeys);
      credits.forEach(context::declareCredit);
      readInSteps(
          context,
          executor,
          Lists.partition(readKeys, stepSize),
          cancels
              ? context::cancel
              : () -> context.commit(drawWrites(keys, readKeys, credits).build()));
    };
  }

  /** Returns a request on {@code keys} that expects the versions of {@code records}. */
  TransactionRequest drawRequest(List<String> keys, Map<String, VersionedValue> records) {
    TransactionRequest.Builder request = drawWrites(keys, records.keySet(), drawCredits(keys));
    new TreeMap<>(records).forEach((key, record) -> request.expect(key, record.getVersion()));
    return request.build();
  }

  /** Returns a function that reads and overwrites {@code keys}, which no guard can refuse. */
  TransactionBody createOverwrite(List<String> keys) {
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    for (String key : keys) {
      request.write(
          key,
          key.startsWith(LEDGER_PREFIX)
              ? new Write.Append(createUniqueValue(0))
              : new Write.Put("0".getBytes(UTF_8), 0));
    }
    return context ->
        readInSteps(context, Runnable::run, List.of(keys), () -> context.commit(request.build()));
  }

  private void addKeys(String prefix, int count) {
    IntStream.range(0, count).forEach(index -> allKeys.add(createKey(prefix, index)));
  }

  private String createKey(String prefix, int index) {
    return Strings.padEnd(
        prefix + (hasPartitions ? "~/" : "") + index,
        plan.reachesLimits() && index % 8 == 1 ? Limits.MAX_KEY_BYTES : 0,
        '.');
  }

  /** In a function that reads every key, each counter and ledger may still get a guarded update. */
  private List<String> drawReadKeys(List<String> keys) {
    return choices.drawChance(0.1)
        ? keys
        : keys.stream()
            .filter(
                key ->
                    choices.drawChance(
                        key.startsWith(ITEM_PREFIX) ? 0.9 : 1 - plan.guardedFraction()))
            .toList();
  }

  private static void readInSteps(
      TransactionContext context, Executor executor, List<List<String>> steps, Runnable onRead) {
    if (steps.isEmpty()) {
      onRead.run();
    } else {
      context.read(
          steps.get(0),
          records ->
              executor.execute(
                  () -> readInSteps(context, executor, steps.subList(1, steps.size()), onRead)),
          () -> {});
    }
  }

  private TransactionRequest.Builder drawWrites(
      List<String> keys, Collection<String> checkedKeys, Map<String, Long> credits) {
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    int maxValueBytes =
        Math.min(
            plan.maxValueBytes(),
            Limits.MAX_TRANSACTION_BYTES / keys.size() - Limits.MAX_KEY_BYTES);
    for (String key : keys) {
      boolean onlyChecked = checkedKeys.contains(key) && choices.drawChance(0.15);
      Long credit = credits.get(key);
      if (credit != null && choices.drawChance(0.9)) {
        request.add(key, credit);
      } else if (!onlyChecked) {
        request.write(key, drawWrite(key, checkedKeys.contains(key), maxValueBytes));
      }
    }
    return request;
  }

  private Write drawWrite(String key, boolean checked, int maxValueBytes) {
    boolean isCounter = key.startsWith(COUNTER_PREFIX);
    if (!key.startsWith(ITEM_PREFIX) && (!checked || choices.drawChance(0.6))) {
      // Ledgers thus pass the size above which a grant omits the value.
      boolean isLarge =
          plan.reachesLimits()
              || (maxValueBytes > LargeValues.MAX_INLINE_BYTES && valueCount % 4 == 0);
      return isCounter
          ? drawAdd()
          : new Write.Append(createUniqueValue(isLarge ? LargeValues.MAX_INLINE_BYTES : 0));
    }
    long minVersion =
        plan.skipsVersions() && choices.drawChance(0.05) ? choices.drawInteger(1, 200) : 0;
    if (choices.drawChance(0.15)) {
      return new Write.Delete(minVersion);
    }
    if (isCounter) {
      int number = choices.drawInteger(0, COUNTER_BOUND);
      return new Write.Put(Integer.toString(number).getBytes(UTF_8), minVersion);
    }
    boolean padded = key.startsWith(ITEM_PREFIX) && choices.drawChance(0.5);
    int size =
        padded
            ? (int)
                choices.drawLogUniform(choices.drawChance(0.1) ? maxValueBytes : 1, maxValueBytes)
            : 0;
    return new Write.Put(createUniqueValue(size), minVersion);
  }

  /** Draws the credits that a function declares. It may still read their keys, or write others. */
  private Map<String, Long> drawCredits(List<String> keys) {
    Map<String, Long> credits = new LinkedHashMap<>();
    for (String key : keys) {
      if (key.startsWith(COUNTER_PREFIX) && choices.drawChance(0.4)) {
        credits.put(key, (long) choices.drawInteger(0, 3));
      }
    }
    return credits;
  }

  private Write drawAdd() {
    return new Write.Add(
        choices.drawInteger(-COUNTER_BOUND / 2, COUNTER_BOUND / 2),
        choices.drawElement(List.of(0L, 0L, 5L, Long.MIN_VALUE)),
        choices.drawElement(List.of((long) COUNTER_BOUND, Long.MAX_VALUE)));
  }

  private byte[] createUniqueValue(int minSize) {
    String text = "v" + valueCount++ + ";";
    return (text + ".".repeat(Math.max(0, minSize - text.length()))).getBytes(UTF_8);
  }
}
