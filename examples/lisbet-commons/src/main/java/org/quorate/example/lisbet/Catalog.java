package org.quorate.example.lisbet;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import org.quorate.api.VersionedValue;
import org.quorate.client.Codec;
import org.quorate.client.RecordClient;
import org.quorate.client.Transaction;

/** The items and their prices. Each neighborhood is a partition, so that a phone can list it. */
final class Catalog {
  private static final String FEE_KEY = "config/fee";

  /**
   * An item's record: the line "LENDER DEPOSIT".
   *
   * @param deposit what a booking takes from the member's balance until the item returns
   */
  record Item(String lender, long deposit) {
    static final Codec<Item> CODEC =
        TextCodec.createCodec(
            item -> List.of(List.of(item.lender(), Long.toString(item.deposit()))),
            lines -> new Item(lines.get(0).get(0), Long.parseLong(lines.get(0).get(1))));
  }

  /** The cost of a booking. Only {@code deposit} is refunded. */
  record Price(long deposit, long fee) {}

  private Catalog() {}

  static void addItem(Transaction transaction, ItemId id, Item item) {
    Booking.checkName(item.lender());
    Accounts.declineIfNegative(transaction, "deposit", item.deposit());
    if (transaction.get(getItemKey(id)).isPresent()) {
      transaction.decline("item " + id + " already exists");
      return;
    }
    transaction.put(getItemKey(id), item, Item.CODEC);
  }

  static void setFee(Transaction transaction, long fee) {
    Accounts.declineIfNegative(transaction, "fee", fee);
    transaction.put(FEE_KEY, fee, Codec.LONG);
  }

  /** Returns the items of {@code neighborhood} by name. */
  static SortedMap<String, Item> listItems(RecordClient client, String neighborhood) {
    return Partitions.listValues(client, getPartition(neighborhood), Item.CODEC);
  }

  static Optional<Item> readItem(RecordClient client, ItemId id) {
    return Optional.ofNullable(Item.CODEC.decodeRecord(client.getRecord(getItemKey(id))));
  }

  /**
   * Returns the price from a snapshot, or empty if the item does not exist. A commit raises the
   * version of every record that it has read, so bookings that read the price in their transactions
   * would all conflict.
   */
  static Optional<Price> readPrice(RecordClient client, ItemId id) {
    Map<String, VersionedValue> records = client.getSnapshot(getItemKey(id), FEE_KEY);
    Long fee = Codec.LONG.decodeRecord(requireNonNull(records.get(FEE_KEY)));
    return Optional.ofNullable(Item.CODEC.decodeRecord(requireNonNull(records.get(getItemKey(id)))))
        .map(item -> new Price(item.deposit(), requireNonNullElse(fee, 0L)));
  }

  private static String getPartition(String neighborhood) {
    return "item/" + neighborhood + "/~/";
  }

  private static String getItemKey(ItemId id) {
    return getPartition(id.neighborhood()) + id.name();
  }
}
