package org.quorate.protocol.transaction;

import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.api.OwnedValue;
import org.quorate.api.Principal;
import org.quorate.api.RefusalKind;
import org.quorate.api.Right;
import org.quorate.api.TransactionRequest;
import org.quorate.api.Write;
import org.quorate.protocol.Keys;
import org.quorate.protocol.transaction.commit.FailedCondition;
import org.quorate.protocol.wire.Record;

/** The rules of {@link Right#OWN}. A delegate checks them on the records that it has locked. */
final class OwnedRecords {
  private final String subject;
  private final Set<ByteString> keys = new LinkedHashSet<>();

  /** Selects the keys that {@code request} of {@code principal} writes under that right. */
  OwnedRecords(Principal principal, TransactionRequest request) {
    subject = principal.subject();
    for (String key : request.getWrites().keySet()) {
      if (coversKey(principal, key)) {
        keys.add(Keys.encodeKey(key));
      }
    }
  }

  static boolean coversKey(Principal principal, String key) {
    return principal.hasRight(Right.OWN, key) && !principal.hasRight(Right.WRITE, key);
  }

  /** Describes that the new value of {@code key} does not name {@code subject}, or returns null. */
  static @Nullable FailedCondition findInvalidOwnerLine(String subject, String key, Write.Put put) {
    OwnedValue value = OwnedValue.parseValue(put.value());
    return value != null && value.getSubject().equals(subject)
        ? null
        : new FailedCondition(
            RefusalKind.INVALID_OWNER_LINE,
            key,
            "the first line of the value of key \""
                + key
                + "\" must be \""
                + subject
                + "\", optionally with a tab and an expiry in milliseconds, and must not end in CR");
  }

  Set<ByteString> getKeys() {
    return keys;
  }

  /** Describes a selected key whose value in {@code records} is another's, or returns null. */
  @Nullable FailedCondition findForeignValue(Map<ByteString, Record> records, long networkMillis) {
    for (ByteString key : keys) {
      Record record = records.get(key);
      if (record == null || !record.hasValue()) {
        continue;
      }
      OwnedValue value = OwnedValue.parseValue(record.getValue().toByteArray());
      if (value == null
          || !(value.getSubject().equals(subject) || value.isExpired(networkMillis))) {
        return new FailedCondition(
            RefusalKind.OWNED_BY_OTHER,
            key.toStringUtf8(),
            "key \"" + key.toStringUtf8() + "\" does not belong to member \"" + subject + "\"");
      }
    }
    return null;
  }
}
