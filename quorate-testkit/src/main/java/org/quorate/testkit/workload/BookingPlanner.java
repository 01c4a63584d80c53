package org.quorate.testkit.workload;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.quorate.testkit.profile.AppProfile;

/** Draws {@link BookingPlan}s according to the {@code app} table of a profile. */
record BookingPlanner(AppProfile app, Dataset dataset, RecordPicker picker, Random random) {
  private static final long FEE = 1;

  /** Draws a booking that includes {@code requiredIndexes}. */
  BookingPlan drawBooking(List<Integer> requiredIndexes) {
    BookingProcedure procedure = dataset.getProcedure();
    if (procedure != null) {
      List<Integer> picks = List.copyOf(picker.pickIndexes(List.of(), 2));
      return procedure.createPlan(picks.get(0), picks.get(1), random);
    }
    boolean hasUpdates = random.nextDouble() < app.updateFraction();
    List<Integer> indexes =
        new ArrayList<>(picker.pickIndexes(requiredIndexes, picker.drawRecordCount()));
    if (hasUpdates && app.updates().isSeparate()) {
      int readCount = Math.min(indexes.size() - 1, 1 + random.nextInt(2));
      indexes.subList(readCount, indexes.size()).replaceAll(dataset::getSeparateIndex);
    }
    Map<Integer, Long> amounts =
        picker.drawAmounts(indexes.stream().filter(index -> !dataset.isLedger(index)).toList());
    indexes.forEach(index -> amounts.putIfAbsent(index, 0L));
    for (int index : indexes) {
      long amount = requireNonNull(amounts.get(index));
      if (amount > 0 && !dataset.isWritable(index)) {
        // The first record, which the booking puts, keeps the sum.
        amounts.put(index, -amount);
        amounts.merge(indexes.get(0), 2 * amount, Long::sum);
      }
    }
    if (hasUpdates) {
      addLedgerUpdates(amounts);
    }
    return drawPlan(amounts, hasUpdates);
  }

  /** Adds the large ledgers and the fee. A member may credit only what it debits. */
  private void addLedgerUpdates(Map<Integer, Long> amounts) {
    AppProfile.Ledgers ledgers = app.ledgers();
    if (ledgers.appendsPerBooking() > 0) {
      dataset
          .pickLargeLedgers(ledgers.appendsPerBooking(), random)
          .forEach(index -> amounts.put(index, 0L));
    }
    if (ledgers.busyAccountFraction() > 0) {
      int depositIndex =
          amounts.keySet().stream()
              .filter(dataset::isDeposit)
              .findFirst()
              .orElseGet(
                  () ->
                      dataset.getSeparateIndex(
                          picker.pickIndexes(List.of(), 1).iterator().next() & ~1));
      amounts.merge(depositIndex, -FEE, Long::sum);
      amounts.put(dataset.pickBusyAccount(random), FEE);
    }
  }

  /** Draws a booking that takes one unit from the stock of the sale. */
  BookingPlan drawPurchase() {
    return drawPlan(picker.pickPurchase(dataset.getStockIndex()), /* hasUpdates= */ false);
  }

  private BookingPlan drawPlan(Map<Integer, Long> amounts, boolean hasUpdates) {
    List<String> readKeys =
        amounts.keySet().stream()
            .filter(index -> !dataset.isGuarded() && !(hasUpdates && dataset.isUpdatable(index)))
            .map(dataset::getKey)
            .toList();
    int stepKeyCount =
        random.nextDouble() < app.twoStepFraction() ? (readKeys.size() + 1) / 2 : readKeys.size();
    return new BookingPlan(
        amounts,
        Lists.partition(readKeys, Math.max(stepKeyCount, 1)),
        amounts.keySet().stream()
            .map(dataset::getKey)
            .filter(key -> app.declaresWrites() && !readKeys.contains(key))
            .toList(),
        random.nextDouble() < app.slowFunctionFraction()
            ? app.slowMs()
            : random.nextInt(app.maxFunctionMs() + 1),
        random.nextDouble() < app.declineFraction(),
        /* procedureCall= */ null);
  }
}
