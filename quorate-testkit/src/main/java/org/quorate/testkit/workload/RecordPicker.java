package org.quorate.testkit.workload;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntSupplier;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;
import org.quorate.testkit.profile.AppProfile;
import org.quorate.testkit.profile.Profile;

/** Draws the records and amounts of bookings according to a profile. */
public final class RecordPicker {
  private final Profile profile;
  private final Random random;
  private final IntSupplier indexSampler;

  /** Creates a picker that draws from {@code random}. */
  public RecordPicker(Profile profile, Random random) {
    this.profile = profile;
    this.random = random;
    double exponent = profile.popularity().zipfExponent();
    if (exponent > 0) {
      var zipf =
          RejectionInversionZipfSampler.of(random::nextLong, profile.records().count(), exponent);
      indexSampler = () -> zipf.sample() - 1;
    } else {
      indexSampler = this::sampleHotSet;
    }
  }

  /** Returns amounts that sum to zero, by record index. They include {@code requiredIndexes}. */
  public Map<Integer, Long> pickAmounts(List<Integer> requiredIndexes) {
    return drawAmounts(pickIndexes(requiredIndexes, drawRecordCount()));
  }

  /** Returns amounts for {@code indexes} that sum to zero. */
  Map<Integer, Long> drawAmounts(Collection<Integer> indexes) {
    int recordCount = indexes.size();
    Map<Integer, Long> amounts = new LinkedHashMap<>();
    long sum = 0;
    for (int index : indexes) {
      long amount =
          amounts.size() == recordCount - 1
              ? -sum
              : random.nextInt(1, Dataset.MAX_AMOUNT + 1) * (random.nextBoolean() ? 1L : -1L);
      amounts.put(index, amount);
      sum += amount;
    }
    return amounts;
  }

  /**
   * Returns amounts that move one unit from {@code stockIndex} to another record. The remaining
   * records get 0, so that only the guard of the stock can break.
   */
  Map<Integer, Long> pickPurchase(int stockIndex) {
    Map<Integer, Long> amounts = new LinkedHashMap<>();
    for (int index : pickIndexes(List.of(stockIndex), drawRecordCount())) {
      amounts.put(index, index == stockIndex ? -1L : amounts.size() == 1 ? 1L : 0L);
    }
    return amounts;
  }

  /** Returns {@code recordCount} distinct indexes that start with {@code requiredIndexes}. */
  Set<Integer> pickIndexes(List<Integer> requiredIndexes, int recordCount) {
    Set<Integer> indexes = new LinkedHashSet<>(requiredIndexes);
    while (indexes.size() < recordCount) {
      int index = indexSampler.getAsInt();
      if (profile.app().updates() != AppProfile.Updates.PAIRED) {
        indexes.add(index);
      } else if (indexes.add(index & ~1)
          && indexes.size() < recordCount
          && (index | 1) < profile.records().count()) {
        indexes.add(index | 1);
      }
    }
    return indexes;
  }

  int drawRecordCount() {
    return random.nextInt(profile.load().minRecordCount(), profile.load().maxRecordCount() + 1);
  }

  private int sampleHotSet() {
    int recordCount = profile.records().count();
    int hotCount = (int) Math.round(recordCount * profile.popularity().hotRecordFraction());
    if (hotCount == 0 || hotCount == recordCount) {
      return random.nextInt(recordCount);
    }
    return random.nextDouble() < profile.popularity().hotPickFraction()
        ? random.nextInt(hotCount)
        : random.nextInt(hotCount, recordCount);
  }
}
