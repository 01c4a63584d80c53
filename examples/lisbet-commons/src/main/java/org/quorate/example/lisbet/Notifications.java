package org.quorate.example.lisbet;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quorate.api.ChangeCursor;
import org.quorate.api.ChangeEvent;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionResult;
import org.quorate.client.Codec;
import org.quorate.client.RecordClient;
import org.quorate.client.Transaction;

/**
 * Tells lenders who has booked their items. The steward's service reads the change feed, and keeps
 * one record for each booked slot in the lender's inbox.
 */
final class Notifications {
  private static final Pattern SLOT_KEY =
      Pattern.compile(
          Commons.SLOT_PREFIX
              + ("(" + Booking.NAME_PATTERN + "/" + Booking.NAME_PATTERN + ")")
              + "/~/(\\d{4}-\\d{2}-\\d{2})");

  private Notifications() {}

  /**
   * Handles the changes since the cursor in {@code cursorFile}, and then replaces that file. After
   * an exception or a crash, the next call repeats them. Calls must not overlap.
   */
  static void pollChanges(RecordClient steward, Path cursorFile) throws IOException {
    ChangeCursor cursor =
        steward.readChanges(
            Files.exists(cursorFile) ? new ChangeCursor(Files.readString(cursorFile)) : null,
            Commons.SLOT_PREFIX,
            event -> handleEvent(steward, event));
    StateFiles.replaceFile(cursorFile, cursor.text());
  }

  /** Returns the latest notification of each slot, in the order of items and days. */
  static List<String> readInbox(RecordClient client, String lender) {
    return List.copyOf(
        Partitions.listValues(client, getInboxPartition(lender), Codec.STRING).values());
  }

  static String getInboxPartition(String lender) {
    return "inbox/" + lender + "/~/";
  }

  private static void handleEvent(RecordClient steward, ChangeEvent event) {
    // The keys of a reset or unavailable shard follow later.
    if (event.kind() != ChangeEvent.Kind.KEY && event.kind() != ChangeEvent.Kind.KEY_HASH) {
      return;
    }
    // The store erases a deleted key, so each notification saves its slot's key under the digest.
    String indexKey = "slot-key/" + event.computeKeyDigest();
    String slotKey =
        event.kind() == ChangeEvent.Kind.KEY
            ? event.value()
            : steward.getRecord(indexKey).getString();
    if (slotKey != null) {
      notifyLender(steward, slotKey, indexKey);
    }
  }

  private static void notifyLender(RecordClient steward, String slotKey, String indexKey) {
    // A modified app can create any key under the prefix, which must not stop the feed.
    Matcher fields = SLOT_KEY.matcher(slotKey);
    Optional<Catalog.Item> item =
        fields.matches()
            ? Catalog.readItem(steward, ItemId.parseText(fields.group(1)))
            : Optional.empty();
    if (item.isEmpty()) {
      return;
    }
    String slotName = fields.group(1) + " on " + fields.group(2);
    // A read in the transaction would raise the slot's version, and so report it again.
    Optional<String> borrower = Commons.findBorrower(steward.getRecord(slotKey));
    TransactionResult result =
        steward.runTransaction(
            transaction -> {
              transaction.put(indexKey, slotKey);
              updateInbox(transaction, item.get().lender(), slotName, borrower);
            });
    if (!result.isCommitted()
        && !(result instanceof TransactionResult.Refused refused
            && refused.reason() == RefusalReason.DECLINED)) {
      throw new IllegalStateException("the notification for " + slotKey + " ended as " + result);
    }
  }

  /** Idempotent, because the feed may report one commit several times. */
  private static void updateInbox(
      Transaction transaction, String lender, String slotName, Optional<String> borrower) {
    String key = getInboxPartition(lender) + slotName;
    String freeText = slotName + " is no longer booked";
    String text = borrower.map(name -> name + " has booked " + slotName).orElse(freeText);
    if (text.equals(requireNonNullElse(transaction.get(key).getString(), freeText))) {
      transaction.decline("the inbox is up to date");
    } else {
      transaction.put(key, text);
    }
  }
}
