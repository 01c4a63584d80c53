package org.quorate.example.lisbet;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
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
  private static final String INBOX_PREFIX = "inbox/";
  private static final String ITEM_GROUP =
      "(?<item>" + Booking.NAME_PATTERN + "/" + Booking.NAME_PATTERN + ")";
  private static final String DAY_GROUP = "(?<day>\\d{4}-\\d{2}-\\d{2})";
  private static final Pattern SLOT_KEY =
      Pattern.compile(Commons.SLOT_PREFIX + ITEM_GROUP + "/~/" + DAY_GROUP);
  private static final Pattern INBOX_KEY =
      Pattern.compile(getInboxPartition("(?<lender>[^/]+)") + ITEM_GROUP + " on " + DAY_GROUP);

  private Notifications() {}

  /**
   * Handles the changes since the cursor in {@code cursorFile}, and then replaces that file. After
   * an exception or a crash, the next call repeats them. Calls must not overlap.
   */
  static void pollChanges(RecordClient steward, Path cursorFile) throws IOException {
    ChangeCursor previous =
        Files.exists(cursorFile) ? new ChangeCursor(Files.readString(cursorFile)) : null;
    Set<ChangeEvent.Kind> kinds = EnumSet.noneOf(ChangeEvent.Kind.class);
    ChangeCursor cursor =
        steward.readChanges(
            previous,
            Commons.SLOT_PREFIX,
            event -> {
              kinds.add(event.kind());
              handleEvent(steward, event);
            });
    // A revival or a restore can lose a slot or its notification, and no event names a lost key.
    boolean isReset = kinds.contains(ChangeEvent.Kind.RESET);
    if (isReset) {
      scanKeys(steward, Commons.SLOT_PREFIX, key -> handleSlotKey(steward, key));
    }
    if (isReset || previous == null) {
      scanKeys(steward, INBOX_PREFIX, key -> handleInboxKey(steward, key));
    }
    StateFiles.replaceFile(cursorFile, cursor.text());
  }

  /** Returns the latest notification of each slot, in the order of items and days. */
  static List<String> readInbox(RecordClient client, String lender) {
    return List.copyOf(
        Partitions.listValues(client, getInboxPartition(lender), Codec.STRING).values());
  }

  static String getInboxPartition(String lender) {
    return INBOX_PREFIX + lender + "/~/";
  }

  /** Passes every key under {@code prefix} to {@code listener}, or throws. */
  private static void scanKeys(RecordClient steward, String prefix, Consumer<String> listener) {
    steward.readChanges(
        /* cursor= */ null,
        prefix,
        event -> {
          if (event.kind() == ChangeEvent.Kind.UNAVAILABLE) {
            throw new IllegalStateException("shard \"" + event.value() + "\" is unavailable");
          } else if (event.kind() == ChangeEvent.Kind.KEY) {
            listener.accept(event.value());
          }
        });
  }

  private static void handleEvent(RecordClient steward, ChangeEvent event) {
    if (event.kind() == ChangeEvent.Kind.KEY) {
      handleSlotKey(steward, event.value());
    } else if (event.kind() == ChangeEvent.Kind.KEY_HASH) {
      String slotKey = steward.getRecord(getIndexKey(event)).getString();
      if (slotKey != null) {
        handleSlotKey(steward, slotKey);
      }
    }
  }

  /** The store erases a deleted key, so each notification saves its slot's key under the digest. */
  private static String getIndexKey(ChangeEvent event) {
    return "slot-key/" + event.computeKeyDigest();
  }

  private static void handleSlotKey(RecordClient steward, String key) {
    Matcher fields = SLOT_KEY.matcher(key);
    if (fields.matches()) {
      Catalog.readItem(steward, ItemId.parseText(fields.group("item")))
          .ifPresent(
              item ->
                  notifyLender(steward, item.lender(), fields.group("item"), fields.group("day")));
    }
  }

  private static void handleInboxKey(RecordClient steward, String key) {
    Matcher fields = INBOX_KEY.matcher(key);
    if (fields.matches()) {
      notifyLender(steward, fields.group("lender"), fields.group("item"), fields.group("day"));
    }
  }

  private static void notifyLender(RecordClient steward, String lender, String item, String day) {
    String slotKey = Commons.SLOT_PREFIX + item + "/~/" + day;
    // A read in the transaction would raise the slot's version, and so report it again.
    Optional<String> borrower = Commons.findBorrower(steward.getRecord(slotKey));
    TransactionResult result =
        steward.runTransaction(
            transaction -> {
              updateInbox(transaction, lender, item + " on " + day, slotKey, borrower);
            });
    if (!result.isCommitted()
        && !(result instanceof TransactionResult.Refused refused
            && refused.reason() == RefusalReason.DECLINED)) {
      throw new IllegalStateException("the notification for " + slotKey + " ended as " + result);
    }
  }

  /** Idempotent, because the feed may report one commit several times. */
  private static void updateInbox(
      Transaction transaction,
      String lender,
      String slotName,
      String slotKey,
      Optional<String> borrower) {
    String key = getInboxPartition(lender) + slotName;
    String freeText = slotName + " is no longer booked";
    String text = borrower.map(name -> name + " has booked " + slotName).orElse(freeText);
    String indexKey = getIndexKey(new ChangeEvent(ChangeEvent.Kind.KEY, slotKey));
    transaction.getAll(key, indexKey);
    if (text.equals(requireNonNullElse(transaction.get(key).getString(), freeText))
        && (borrower.isEmpty() || transaction.get(indexKey).isPresent())) {
      transaction.decline("the inbox is up to date");
    } else {
      transaction.put(key, text);
      transaction.put(indexKey, slotKey);
    }
  }
}
