package org.quorate.example.lisbet;

import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import org.quorate.client.Codec;
import org.quorate.client.RecordClient;
import org.quorate.client.Transaction;

/** The items and their prices. Each neighborhood is a partition, so that a phone can list it. */
final class Catalog {

  /**
   * An item's record.
   *
   * @param deposit what a booking takes from the member's balance until the item returns
   */
  record Item(String lender, long deposit) {
    static final Codec<Item> CODEC =
        JsonCodec.createCodec(
            item -> Map.of("lender", item.lender(), "deposit", item.deposit()),
            fields -> new Item(fields.getString("lender"), fields.getLong("deposit")));
  }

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

  /** Returns the items of {@code neighborhood} by name. */
  static SortedMap<String, Item> listItems(RecordClient client, String neighborhood) {
    return Partitions.listValues(client, getPartition(neighborhood), Item.CODEC);
  }

  static Optional<Item> readItem(RecordClient client, ItemId id) {
    return Optional.ofNullable(Item.CODEC.decodeRecord(client.getRecord(getItemKey(id))));
  }

  private static String getPartition(String neighborhood) {
    return "item/" + neighborhood + "/~/";
  }

  private static String getItemKey(ItemId id) {
    return getPartition(id.neighborhood()) + id.name();
  }
}
