package org.quorate.testkit.workload;

import static com.google.common.base.Preconditions.checkArgument;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.api.Permission;
import org.quorate.api.VersionedValue;
import org.quorate.testkit.history.HistoryRecorder;
import org.quorate.testkit.history.Operation;
import org.quorate.testkit.history.Read;
import org.quorate.testkit.history.Value;
import org.quorate.testkit.profile.AppProfile;
import org.quorate.testkit.profile.Profile;

/**
 * The records of one run: accounts whose values start with a decimal balance. The ordinary records
 * have the lowest indexes, the busy ones follow, then the stock of a sale, the deposits, the busy
 * accounts, the large ledgers and the other ledgers, which start absent. Immutable.
 *
 * <p>Records with the same initial balance form a tier and share a key prefix, so a history
 * describes the initial state of millions of records in a few entries.
 */
public final class Dataset {
  /** The largest amount that is drawn for one record. The last record balances the others. */
  static final int MAX_AMOUNT = 100;

  private static final String WRITABLE_INFIX = "calendar/";
  private static final long UNGUARDED_BALANCE = 1_000_000;
  private static final int GUARDED_TIER_COUNT = 200;
  private static final double GUARD_REFUSAL_FRACTION = 0.05;

  /** Near the golden ratio of the tier count, so that the most popular records are a fair mix. */
  private static final int TIER_STRIDE = 123;

  private final Profile.Records records;
  private final boolean guarded;
  private final String runPrefix;
  private final int ordinaryTierCount;
  private final int stockIndex;
  private final boolean hasPairedCounters;
  private final boolean isRestricted;
  private final int firstDepositIndex;
  private final int depositCount;
  private final int firstBusyAccountIndex;
  private final int firstLedgerIndex;
  private final int largeLedgerCount;
  private final String largeLedgerPadding;
  private final @Nullable BookingProcedure procedure;
  private final List<Long> tierBalances = new ArrayList<>();
  private final List<Integer> busyRecordTiers = new ArrayList<>();

  /** Creates the records of {@code profile} under a key prefix that contains {@code runId}. */
  public Dataset(Profile profile, boolean guarded, String runId) {
    this.records = profile.records();
    this.guarded = guarded;
    runPrefix = "bench/" + runId + "/";
    ordinaryTierCount = guarded ? GUARDED_TIER_COUNT : 1;
    // Random transfers between accounts that are bounded below lead to exponential balances, so
    // starting from that distribution keeps the refusal rate constant over a run.
    double meanBalance = estimateMeanDebit(profile.load()) / GUARD_REFUSAL_FRACTION;
    for (int tier = 0; tier < ordinaryTierCount; tier++) {
      double exponential = -StrictMath.log(1 - (tier + 0.5) / ordinaryTierCount);
      tierBalances.add(guarded ? Math.round(meanBalance * exponential) : UNGUARDED_BALANCE);
    }
    for (Profile.BusyRecords busy : profile.busyRecords()) {
      busyRecordTiers.addAll(Collections.nCopies(busy.count(), tierBalances.size()));
      tierBalances.add(busy.initialBalance());
    }
    if (profile.sale().bookingsPerSecond() > 0) {
      busyRecordTiers.add(tierBalances.size());
      tierBalances.add((long) profile.sale().selectStock(guarded));
    }
    firstDepositIndex = records.count() + busyRecordTiers.size();
    stockIndex = profile.sale().bookingsPerSecond() > 0 ? firstDepositIndex - 1 : -1;
    hasPairedCounters = profile.app().updates() == AppProfile.Updates.PAIRED;
    isRestricted = profile.app().updates() == AppProfile.Updates.RESTRICTED;
    checkArgument(
        !isRestricted || !guarded, "--guarded does not apply to app.updates = \"restricted\"");
    depositCount = profile.app().updates().isSeparate() ? (records.count() + 1) / 2 : 0;
    AppProfile.Ledgers ledgers = profile.app().ledgers();
    firstBusyAccountIndex = firstDepositIndex + depositCount;
    firstLedgerIndex = firstBusyAccountIndex + countRecords(ledgers.busyAccountFraction());
    largeLedgerCount =
        Math.max(ledgers.appendsPerBooking(), countRecords(ledgers.recordFraction()));
    largeLedgerPadding = ".".repeat(ledgers.valueBytes());
    AppProfile.Reads reads = profile.app().reads();
    int busyAccountCount = firstLedgerIndex - firstBusyAccountIndex;
    if (reads.busyWatchCount() > 0 || reads.busySnapshotsPerSecond() > 0) {
      Limits.checkSnapshotSize(
          busyAccountCount, reads.busyWatchCount() == 0 && reads.maxStalenessMs() > 0);
    }
    boolean hasProcedure = profile.app().updates() == AppProfile.Updates.PROCEDURE;
    checkArgument(
        !hasProcedure || !guarded, "--guarded does not apply to app.updates = \"procedure\"");
    procedure =
        hasProcedure
            ? new BookingProcedure(
                new BookingProcedure.Layout(
                    runPrefix,
                    getTierPrefix(0),
                    getLedgerPrefix(),
                    new BookingProcedure.IndexRange(firstDepositIndex, depositCount),
                    new BookingProcedure.IndexRange(
                        firstBusyAccountIndex, firstLedgerIndex - firstBusyAccountIndex),
                    new BookingProcedure.IndexRange(firstLedgerIndex, largeLedgerCount)),
                records.valueBytes(),
                profile.app().declaresWrites())
            : null;
  }

  /** Returns null unless the bookings call a procedure. */
  @Nullable BookingProcedure getProcedure() {
    return procedure;
  }

  /** Returns the lowest index of a record that the history has. The listings precede it. */
  int getFirstRecordedIndex() {
    return procedure == null ? 0 : firstDepositIndex;
  }

  /** Returns whether bookings use guarded updates. Values then consist of the balance alone. */
  public boolean isGuarded() {
    return guarded;
  }

  /** Returns the number of records that are loaded: all but the absent ledgers. */
  public int getRecordCount() {
    return firstLedgerIndex + largeLedgerCount;
  }

  /** Returns the number of keys, the ledgers included. */
  public int getKeyCount() {
    return getRecordCount() + depositCount;
  }

  /** Makes {@code recorder} keep the ledgers' values, without the padding of the large ones. */
  public void declareLedgers(HistoryRecorder recorder) {
    recorder.declareLedgers(getLedgerPrefix(), largeLedgerPadding);
  }

  /** Returns the indexes of {@code count} distinct large ledgers. */
  IntStream pickLargeLedgers(int count, Random random) {
    return random.ints(firstLedgerIndex, getRecordCount()).distinct().limit(count);
  }

  int pickBusyAccount(Random random) {
    return random.nextInt(firstBusyAccountIndex, firstLedgerIndex);
  }

  boolean isBusyAccount(int index) {
    return index >= firstBusyAccountIndex && index < firstLedgerIndex;
  }

  List<String> listBusyAccountKeys() {
    return IntStream.range(firstBusyAccountIndex, firstLedgerIndex).mapToObj(this::getKey).toList();
  }

  boolean isDeposit(int index) {
    return index >= firstDepositIndex && index < firstBusyAccountIndex;
  }

  /** Returns the deposit or ledger that is as popular as the ordinary record {@code index}. */
  int getSeparateIndex(int index) {
    return (index % 2 == 0 ? firstDepositIndex : getRecordCount()) + index / 2;
  }

  boolean isLedger(int index) {
    return index >= firstLedgerIndex;
  }

  /** Returns whether record {@code index} can take a guarded update. */
  boolean isUpdatable(int index) {
    return guarded
        || index >= firstDepositIndex
        || (hasPairedCounters && index < records.count() && index % 2 == 1);
  }

  /** Returns the prefix of every key that the run writes. */
  public String getRunPrefix() {
    return runPrefix;
  }

  /** Returns the key of record {@code index}. */
  public String getKey(int index) {
    if (procedure != null && index < firstDepositIndex) {
      return procedure.getListingPrefix() + index;
    }
    String prefix = isLedger(index) ? getLedgerPrefix() : getTierPrefix(getTier(index));
    return prefix + (isRestricted && isWritable(index) ? WRITABLE_INFIX : "") + index;
  }

  /** Returns the permissions of the clients that book. */
  public List<Permission> getPermissions() {
    if (procedure != null) {
      return List.of(procedure.getPermission());
    }
    if (!isRestricted) {
      return List.of(Permission.parse("read,write:" + runPrefix + "*"));
    }
    String accountRights = firstLedgerIndex > firstBusyAccountIndex ? "debit,credit:" : "debit:";
    return Stream.concat(
            Stream.of(
                accountRights + getAccountPrefix(),
                "append:" + getLedgerPrefix(),
                "read:" + runPrefix),
            IntStream.range(0, tierBalances.size())
                .mapToObj(tier -> "write:" + getTierPrefix(tier) + WRITABLE_INFIX))
        .map(text -> Permission.parse(text + "*"))
        .toList();
  }

  boolean isWritable(int index) {
    return !isRestricted || index < firstDepositIndex;
  }

  /** Returns the history entries that describe the loaded records and their balance total. */
  public List<Operation> describeInitialState() {
    List<Operation> entries = new ArrayList<>();
    for (int tier = 0; tier < tierBalances.size(); tier++) {
      entries.add(new Operation.InitialRange(getTierPrefix(tier), 1, tierBalances.get(tier)));
    }
    long total =
        IntStream.range(getFirstRecordedIndex(), firstLedgerIndex)
            .mapToLong(this::getInitialBalance)
            .sum();
    entries.add(
        new Operation.ConservedSum(
            getAccountPrefix(), firstLedgerIndex - getFirstRecordedIndex(), total));
    if (largeLedgerCount > 0) {
      entries.add(
          new Operation.InitialRecords(
              IntStream.range(firstLedgerIndex, getRecordCount())
                  .mapToObj(index -> new Read(getKey(index), 1, HistoryRecorder.PADDING_VALUE))
                  .toList()));
    }
    return entries;
  }

  /** Returns the first version's value of record {@code index}. */
  public byte[] createInitialValue(int index) {
    if (procedure != null && index < firstDepositIndex) {
      return procedure.createListing(index);
    }
    return isLedger(index)
        ? largeLedgerPadding.getBytes(StandardCharsets.US_ASCII)
        : encodeValue(index, getInitialBalance(index), "");
  }

  /** Returns the index of the sale's stock record, or -1 if the profile has no sale. */
  int getStockIndex() {
    return stockIndex;
  }

  long getInitialBalance(int index) {
    return tierBalances.get(getTier(index));
  }

  /** Returns a value of the record's size. {@code filler} makes each writer's value distinct. */
  byte[] encodeValue(int index, long balance, String filler) {
    if (isUpdatable(index)) {
      return Long.toString(balance).getBytes(StandardCharsets.US_ASCII);
    }
    byte[] text = (balance + " " + filler).getBytes(StandardCharsets.US_ASCII);
    byte[] value = Arrays.copyOf(text, getValueSize(index));
    Arrays.fill(value, Math.min(text.length, value.length), value.length, (byte) '.');
    return value;
  }

  /** Returns the balance, or 0 for a damaged record, which the history checker then reports. */
  static long decodeBalance(VersionedValue record) {
    byte[] bytes = record.getBytes();
    Long balance = bytes == null ? null : Value.summarize(bytes, false).number();
    return balance == null ? 0 : balance;
  }

  int getValueSize(int index) {
    if (isLedger(index) && index < getRecordCount()) {
      return largeLedgerPadding.length();
    }
    SplittableRandom random = new SplittableRandom(index);
    return random.nextDouble() < records.largeFraction()
        ? random.nextInt(records.largeMinBytes(), records.largeMaxBytes() + 1)
        : records.valueBytes();
  }

  private int getTier(int index) {
    return index < records.count() || index >= firstDepositIndex
        ? (int) ((index + 1L) * TIER_STRIDE % ordinaryTierCount)
        : busyRecordTiers.get(index - records.count());
  }

  private int countRecords(double fraction) {
    return BigDecimal.valueOf(fraction)
        .multiply(BigDecimal.valueOf(records.count()))
        .setScale(0, RoundingMode.CEILING)
        .intValueExact();
  }

  private String getLedgerPrefix() {
    return runPrefix + "ledger/";
  }

  private String getAccountPrefix() {
    return runPrefix + "account/";
  }

  private String getTierPrefix(int tier) {
    return getAccountPrefix() + tier + "/";
  }

  /** Returns the expected sum of the negative amounts of one booking. */
  private static double estimateMeanDebit(Profile.Load load) {
    return IntStream.rangeClosed(load.minRecordCount(), load.maxRecordCount())
        .map(recordCount -> recordCount - 1)
        .mapToDouble(drawn -> MAX_AMOUNT * (drawn / 4.0 + Math.sqrt(drawn / (6 * Math.PI))))
        .average()
        .orElseThrow();
  }
}
