package org.quorate.testkit.workload;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.quorate.api.Permission;
import org.quorate.api.Principal;
import org.quorate.api.ProcedureCall;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.procedure.CelProcedureCompiler;
import org.quorate.procedure.ProcedureRegistry;
import org.quorate.protocol.procedure.Procedure;
import org.quorate.protocol.procedure.ProcedureStep;

/**
 * The booking of {@code app.updates = "procedure"}. The ordinary records are its listings, which
 * never change, so a client can predict the writes for the history. Listings and slots stay out of
 * the history, because the client does not learn their versions. Immutable.
 */
final class BookingProcedure {
  private static final int DEPOSIT_AMOUNT = 20;
  private static final int DAY_COUNT = 3_650;
  private static final LocalDate FIRST_DAY = LocalDate.of(2030, 1, 1);

  private static final String SOURCE =
      """
      {"name": "$NAME",
       "parameters": {
         "item": {"type": "integer", "min": 0, "max": 999999999},
         "day": {"type": "string", "max_length": 10, "pattern": "\\\\d{4}-\\\\d{2}-\\\\d{2}"},
         "lender": {"type": "integer", "min": 0, "max": 999999999},
         "account": {"type": "integer", "min": 0, "max": 999999999}},
       "reads": [
         {"name": "listing", "key": "'$LISTINGS' + string(item)", "as": "json"},
         {"name": "slot", "key": "'$RUNslot/' + string(item) + '/~/' + day", "as": "text"}],
       "require": [
         {"name": "unknown_item", "condition": "listing != null"},
         {"name": "invalid_listing", "condition": "listing.price > 0 && listing.lender == lender"},
         {"name": "taken", "condition": "slot == null"}],
       "writes": [
         {"put": "'$RUNslot/' + string(item) + '/~/' + day", "value": "subject"},
         {"add": "'$ACCOUNTS' + string(account)", "delta": "-(listing.price + $DEPOSIT + 1)"},
         {"add": "'$ACCOUNTS' + string($HELD)", "delta": "$DEPOSIT"},
         {"add": "'$ACCOUNTS' + string($LENDER)", "delta": "listing.price"},
         {"add": "'$ACCOUNTS' + string($FEE)", "delta": "1"},
         {"append": "'$LEDGERS' + string($FIRST_LEDGER + account % $LEDGER_COUNT)",
          "value": "'booked ' + id + '\\\\n'"},
         {"append": "'$LEDGERS' + string($FIRST_LEDGER + $LENDER % $LEDGER_COUNT)",
          "value": "'lent ' + id + '\\\\n'"}],
       "result": "listing.price"}
      """;

  /** Consecutive indexes of a dataset. */
  record IndexRange(int first, int count) {
    int selectIndex(int number) {
      return first + number % count;
    }
  }

  /** The key prefixes and the index ranges of the kinds of record. */
  record Layout(
      String runPrefix,
      String accountPrefix,
      String ledgerPrefix,
      IndexRange deposits,
      IndexRange feeStripes,
      IndexRange ledgers) {}

  private final Layout layout;
  private final int listingBytes;
  private final String name;
  private final byte[] source;
  private final Supplier<Procedure> procedure;

  /** With {@code declaresLender}, the lender's keys come from an argument, not from the listing. */
  BookingProcedure(Layout layout, int listingBytes, boolean declaresLender) {
    checkArgument(
        layout.feeStripes.count > 0 && layout.ledgers.count >= 2 && layout.deposits.count >= 4,
        "app.updates = \"procedure\" needs busy accounts, 2 large ledgers and 8 records");
    this.layout = layout;
    this.listingBytes = listingBytes;
    name = "book-" + Hashing.murmur3_32_fixed().hashString(layout.runPrefix, UTF_8);
    IndexRange deposits = layout.deposits;
    source =
        SOURCE
            .replace("$NAME", name)
            .replace("$LISTINGS", getListingPrefix())
            .replace("$RUN", layout.runPrefix)
            .replace("$ACCOUNTS", layout.accountPrefix)
            .replace("$LEDGERS", layout.ledgerPrefix)
            .replace("$DEPOSIT", Integer.toString(DEPOSIT_AMOUNT))
            .replace(
                "$HELD",
                deposits.first + " + (account + " + getHeldOffset() + ") % " + deposits.count)
            .replace("$LENDER", declaresLender ? "lender" : "listing.lender")
            .replace(
                "$FEE", layout.feeStripes.first + " + hashText(id) % " + layout.feeStripes.count)
            .replace("$FIRST_LEDGER", Integer.toString(layout.ledgers.first))
            .replace("$LEDGER_COUNT", Integer.toString(layout.ledgers.count))
            .getBytes(UTF_8);
    procedure = Suppliers.memoize(() -> new CelProcedureCompiler().compileProcedure(source))::get;
  }

  Permission getPermission() {
    return Permission.parse("call:" + name);
  }

  /** Returns the request that publishes the procedure, unless an earlier run has. */
  TransactionRequest createPublication() {
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    ProcedureRegistry.createPublication(source)
        .getWrites()
        .forEach((key, write) -> request.expect(key, 0).write(key, write));
    return request.build();
  }

  String getListingPrefix() {
    return layout.runPrefix + "listing/";
  }

  byte[] createListing(int item) {
    String start =
        "{\"price\": %d, \"lender\": %d, \"text\": \""
            .formatted(1 + item % Dataset.MAX_AMOUNT, findLender(item));
    return (Strings.padEnd(start, listingBytes - 2, '.') + "\"}").getBytes(UTF_8);
  }

  /** Returns the records of which only the ID selects one. */
  IntStream listFeeStripes() {
    return IntStream.range(0, layout.feeStripes.count).map(layout.feeStripes::selectIndex);
  }

  /**
   * Returns the booking of {@code item}, by the member whose deposit is as popular as {@code pick}.
   */
  BookingPlan createPlan(int item, int pick, Random random) {
    int lender = findLender(item);
    int account = layout.deposits.first + pick / 2;
    Map<Integer, Long> records = new LinkedHashMap<>();
    for (int index :
        List.of(
            item,
            account,
            layout.deposits.selectIndex(account + getHeldOffset()),
            lender,
            layout.ledgers.selectIndex(account),
            layout.ledgers.selectIndex(lender))) {
      records.put(index, 0L);
    }
    String day = FIRST_DAY.plusDays(random.nextInt(DAY_COUNT)).toString();
    return new BookingPlan(
        records,
        List.of(List.of(getListingPrefix() + item)),
        /* declaredKeys= */ List.of(),
        /* functionMillis= */ 0,
        /* declines= */ false,
        ProcedureCall.createCall(
            name, Map.of("item", item, "day", day, "lender", lender, "account", account)));
  }

  /** Returns the updates that a commit of {@code call} under {@code id} makes. */
  TransactionRequest predictUpdates(ProcedureCall call, TransactionId id) {
    Procedure.Execution execution =
        procedure.get().startExecution(call.arguments(), Principal.ADMINISTRATOR, id, 0);
    List<String> keys = ((ProcedureStep.Read) execution.evaluateStep(Map.of())).keys();
    byte[] listing = createListing(Integer.parseInt(call.arguments().getOrDefault("item", "")));
    ProcedureStep step =
        execution.evaluateStep(
            Map.of(
                keys.get(0), new VersionedValue(1, listing),
                keys.get(1), new VersionedValue(0, null)));
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    Maps.filterKeys(((ProcedureStep.Commit) step).request().getWrites(), key -> !keys.contains(key))
        .forEach(request::write);
    return request.build();
  }

  private int findLender(int item) {
    return layout.deposits.first + item / 2;
  }

  /** Moves the held deposits of the popular accounts to accounts that are otherwise unpopular. */
  private int getHeldOffset() {
    IndexRange deposits = layout.deposits;
    return Math.floorMod(deposits.count / 2 - deposits.first, deposits.count);
  }
}
