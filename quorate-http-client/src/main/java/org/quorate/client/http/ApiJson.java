package org.quorate.client.http;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.jr.ob.JSON;
import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ChangeCursor;
import org.quorate.api.ChangeEvent;
import org.quorate.api.ChangePage;
import org.quorate.api.CredentialException;
import org.quorate.api.GenerationChangedException;
import org.quorate.api.HashedKeys;
import org.quorate.api.Invite;
import org.quorate.api.KeyLocation;
import org.quorate.api.NodeAddress;
import org.quorate.api.Outcome;
import org.quorate.api.ProcedureCall;
import org.quorate.api.RecordPage;
import org.quorate.api.RefusalKind;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.api.Write;

/** The bodies of version 1 of the HTTP API. Fields that a later release adds are ignored. */
final class ApiJson {
  private ApiJson() {}

  static byte[] encodeKeys(Collection<String> keys) {
    keys.forEach(ApiJson::checkTextKey);
    return encodeObject(ImmutableMap.of("keys", keys));
  }

  static byte[] encodeChangeQuery(@Nullable ChangeCursor cursor, String prefix) {
    return encodeObject(
        cursor == null
            ? ImmutableMap.of("prefix", prefix)
            : ImmutableMap.of("prefix", prefix, "cursor", cursor.text()));
  }

  static byte[] encodeCall(ProcedureCall call) {
    return encodeObject(ImmutableMap.of("procedure", call.name(), "arguments", call.arguments()));
  }

  static byte[] encodeRequest(TransactionRequest request) {
    request.getExpectedVersions().keySet().forEach(ApiJson::checkTextKey);
    request.getWrites().keySet().forEach(ApiJson::checkTextKey);
    Map<String, Object> puts = new LinkedHashMap<>();
    Map<String, Object> additions = new LinkedHashMap<>();
    Map<String, Object> appends = new LinkedHashMap<>();
    List<String> deletions = new ArrayList<>();
    request
        .getWrites()
        .forEach(
            (key, write) -> {
              if (write instanceof Write.Put put) {
                checkMinVersion(key, put.minVersion());
                puts.put(key, encodeValue(put.value()));
              } else if (write instanceof Write.Delete delete) {
                checkMinVersion(key, delete.minVersion());
                deletions.add(key);
              } else if (write instanceof Write.Add add) {
                additions.put(
                    key, ImmutableMap.of("delta", add.delta(), "min", add.min(), "max", add.max()));
              } else {
                appends.put(key, encodeValue(((Write.Append) write).suffix()));
              }
            });
    return encodeObject(
        ImmutableMap.of(
            "expect",
            request.getExpectedVersions(),
            "put",
            puts,
            "delete",
            deletions,
            "add",
            additions,
            "append",
            appends));
  }

  /** Returns the records of a snapshot, which must be those of {@code keys}. */
  static Map<String, VersionedValue> decodeRecords(JsonObject snapshot, Collection<String> keys)
      throws IOException {
    Map<String, VersionedValue> records = decodeRecordArray(snapshot);
    if (!Iterables.elementsEqual(records.keySet(), keys)) {
      throw new IOException("the snapshot has other keys than the request");
    }
    return Collections.unmodifiableMap(records);
  }

  /** Omits the events of a later release. */
  static ChangePage decodeChanges(JsonObject page) throws IOException {
    List<ChangeEvent> events = new ArrayList<>();
    for (JsonObject event : page.getObjects("changes")) {
      for (ChangeEvent.Kind kind : ChangeEvent.Kind.values()) {
        String value = event.findString(Ascii.toLowerCase(kind.name()));
        if (value != null) {
          events.add(new ChangeEvent(kind, value));
        }
      }
    }
    return new ChangePage(
        events, new ChangeCursor(page.getString("cursor")), page.getBoolean("has_more"));
  }

  static RecordPage decodePage(JsonObject page) throws IOException {
    return new RecordPage(decodeRecordArray(page), page.findString("cursor"));
  }

  private static Map<String, VersionedValue> decodeRecordArray(JsonObject answer)
      throws IOException {
    Map<String, VersionedValue> records = new LinkedHashMap<>();
    for (JsonObject record : answer.getObjects("records")) {
      records.put(
          record.getString("key"),
          new VersionedValue(record.getLong("version"), decodeValue(record)));
    }
    return records;
  }

  /** Returns a final result, and throws for an unknown one, so that the request is repeated. */
  static TransactionResult decodeResult(JsonObject result, TransactionId id) throws IOException {
    return switch (result.getString("outcome")) {
      case "committed" ->
          new TransactionResult.Committed(
              id, result.getBoolean("by_earlier_call"), result.findScalar("result"));
      case "refused" -> decodeRefusal(result, id);
      case "expired" -> new TransactionResult.Expired(id);
      default -> throw new IOException("the outcome is unknown");
    };
  }

  static Outcome decodeOutcome(JsonObject outcome) throws IOException {
    return outcome
        .findConstant("outcome", Outcome.values())
        .orElseThrow(() -> new IOException("the answer has no outcome"));
  }

  static KeyLocation decodeLocation(JsonObject location) throws IOException {
    List<NodeAddress> owners = new ArrayList<>();
    for (JsonObject owner : location.getObjects("owners")) {
      owners.add(new NodeAddress(owner.getString("id"), owner.getString("address")));
    }
    return new KeyLocation(location.getString("shard"), location.getLong("epoch"), owners);
  }

  static CredentialException decodeRejection(JsonObject error) throws IOException {
    String id = error.findString("id");
    return new CredentialException(
        error.getString("message"),
        error
            .findConstant("credential", CredentialException.Reason.values())
            .orElse(CredentialException.Reason.UNKNOWN_ISSUER),
        id == null ? null : TransactionId.parse(id));
  }

  static GenerationChangedException decodeGenerationChange(JsonObject error, String invite)
      throws IOException {
    try {
      return new GenerationChangedException(
          error.getString("message"),
          Invite.convertText(
              invite,
              Long.parseUnsignedLong(error.getString("generation")),
              error.getStrings("bootstrap_addresses")),
          /* transactionId= */ null);
    } catch (IllegalArgumentException exception) {
      throw new IOException("the answer is malformed: " + exception.getMessage(), exception);
    }
  }

  private static TransactionResult decodeRefusal(JsonObject refusal, TransactionId id)
      throws IOException {
    RefusalKind kind = refusal.findConstant("kind", RefusalKind.values()).orElse(null);
    RefusalReason closestReason =
        refusal.getBoolean("retryable") ? RefusalReason.UNAVAILABLE : RefusalReason.GUARD;
    return new TransactionResult.Refused(
        id,
        refusal.findConstant("reason", RefusalReason.values()).orElse(closestReason),
        refusal.getString("detail"),
        kind,
        kind == null ? null : refusal.getString("key"),
        refusal.findString("requirement"));
  }

  private static void checkTextKey(String key) {
    checkArgument(!HashedKeys.isHashedKey(key), "the HTTP API takes no hashed key; pass its text");
  }

  private static void checkMinVersion(String key, long minVersion) {
    checkArgument(
        minVersion == 0,
        "the write of \"%s\" has minVersion %s, which the HTTP API does not support",
        key,
        minVersion);
  }

  private static Object encodeValue(byte[] value) {
    return Utf8.isWellFormed(value)
        ? new String(value, UTF_8)
        : ImmutableMap.of("value_base64", Base64.getEncoder().encodeToString(value));
  }

  private static byte @Nullable [] decodeValue(JsonObject record) {
    String text = record.findString("value");
    String base64 = record.findString("value_base64");
    if (base64 != null) {
      return Base64.getDecoder().decode(base64);
    }
    return text == null ? null : text.getBytes(UTF_8);
  }

  private static byte[] encodeObject(Map<String, ?> fields) {
    try {
      return JSON.std.asBytes(fields);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
