package org.quorate.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ExportSummary;
import org.quorate.api.HashedKeys;
import org.quorate.api.Invite;
import org.quorate.api.KeyLocation;
import org.quorate.api.NodeAddress;
import org.quorate.api.Outcome;
import org.quorate.api.RecordPage;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.client.ImportCounts;
import org.quorate.client.IncompatibleVersionException;
import org.quorate.client.TransactionTimings;
import org.quorate.client.status.ConflictingBranch;
import org.quorate.client.status.NetworkActivity;
import org.quorate.client.status.NetworkStatus;
import org.quorate.client.status.NodeStatus;
import org.quorate.client.status.PeerHistory;
import org.quorate.client.status.ShardStatus;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.StatusReply;

/** Formats results as single-line JSON objects. */
public final class JsonForms {
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8)
          .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
          .build();

  private JsonForms() {}

  /** Returns {@code {"id"}}. */
  public static String formatId(TransactionId id) {
    return formatObject(json -> json.writeStringField("id", id.toString()));
  }

  /** Returns {@code {"id", "outcome", "reason"}}, and the fields of a commit or a refusal. */
  public static String formatResult(TransactionResult result) {
    return formatResult(result, /* timings= */ null);
  }

  /** Like the other overload, with the field {@code "timings"} unless {@code timings} is null. */
  public static String formatResult(
      TransactionResult result, @Nullable TransactionTimings timings) {
    return formatObject(
        json -> {
          json.writeStringField("id", result.id().toString());
          json.writeStringField("outcome", getOutcomeName(result));
          if (result instanceof TransactionResult.Refused refused) {
            json.writeStringField("reason", getName(refused.reason()));
            json.writeStringField("detail", refused.detail());
            json.writeStringField("kind", refused.kind() == null ? null : getName(refused.kind()));
            json.writeStringField("key", refused.key());
            json.writeBooleanField("retryable", refused.isRetryable());
            if (refused.requirement() != null) {
              json.writeStringField("requirement", refused.requirement());
            }
          } else {
            json.writeNullField("reason");
          }
          if (result instanceof TransactionResult.Committed committed) {
            json.writeBooleanField("by_earlier_call", committed.byEarlierCall());
            if (committed.result() != null) {
              json.writeObjectField("result", committed.result());
            }
          }
          if (timings != null) {
            TimingForms.writeTimings(json, timings);
          }
        });
  }

  /** Returns {@code {"time", "time_ms"}}. */
  public static String formatTime(Instant time) {
    return formatFields(ImmutableMap.of("time", time.toString(), "time_ms", time.toEpochMilli()));
  }

  /** Returns {@code {"id", "outcome"}}. */
  public static String formatOutcome(TransactionId id, Outcome outcome) {
    return formatObject(
        json -> {
          json.writeStringField("id", id.toString());
          json.writeStringField("outcome", getName(outcome));
        });
  }

  /** Returns {@code {"id", "outcome", "reason"}} for a lookup that no quorum has answered. */
  public static String formatUnavailableOutcome(TransactionId id) {
    return formatFields(
        ImmutableMap.of("id", id.toString(), "outcome", "unknown", "reason", "unavailable"));
  }

  /**
   * Returns {@code {"records": [{"key", "version", "value"}]}}. The value of an absent record is
   * null, and a value that is not UTF-8 has {@code "value_base64"} in place of {@code "value"}.
   */
  public static String formatRecords(Map<String, VersionedValue> records) {
    return formatObject(json -> writeRecordArray(json, records));
  }

  /** Writes {@link #formatRecords} to {@code output} in UTF-8, without decoding any value. */
  public static void writeRecords(OutputStream output, Map<String, VersionedValue> records)
      throws IOException {
    writeObject(output, json -> writeRecordArray(json, records));
  }

  /** Like {@link #writeRecords}, with {@code "lock_holder"}. */
  public static void writeLockedRecords(
      OutputStream output, Map<String, VersionedValue> records, String lockHolder)
      throws IOException {
    writeObject(
        output,
        json -> {
          writeRecordArray(json, records);
          json.writeStringField("lock_holder", lockHolder);
        });
  }

  /** Returns {@link #formatRecords} with {@code "cursor"}, which is null on the last page. */
  public static String formatPage(RecordPage page) {
    return formatObject(json -> writePageFields(json, page));
  }

  /** Writes {@link #formatPage} to {@code output} in UTF-8. */
  public static void writePage(OutputStream output, RecordPage page) throws IOException {
    writeObject(output, json -> writePageFields(json, page));
  }

  private static void writePageFields(JsonGenerator json, RecordPage page) throws IOException {
    writeRecordArray(json, page.records());
    json.writeStringField("cursor", page.cursor());
  }

  private static void writeRecordArray(JsonGenerator json, Map<String, VersionedValue> records)
      throws IOException {
    writeArray(
        json,
        "records",
        records.entrySet(),
        entry -> writeRecord(json, entry.getKey(), entry.getValue()));
  }

  /** Returns {@code {"key", "shard", "epoch", "owners": [{"id", "address"}]}}. */
  public static String formatLocation(String key, KeyLocation location) {
    return formatObject(
        json -> {
          json.writeStringField("key", key);
          writeLocation(json, location);
        });
  }

  /** Returns the totals of {@code status}, and an object for each shard and node. */
  public static String formatStatus(NetworkStatus status) {
    return formatObject(json -> writeStatus(json, status));
  }

  /**
   * Like the other overload, with {@code "network_id"}, {@code "generation"}, {@code "age_ms"} and
   * {@code "silent_nodes": [{"id", "address", "last_seen"}]}.
   */
  public static String formatStatus(
      NetworkStatus status, Invite invite, long ageMillis, List<PeerHistory.Sighting> silentNodes) {
    return formatObject(
        json -> {
          writeStatus(json, status);
          json.writeStringField("network_id", invite.getNetworkId());
          json.writeNumberField("generation", invite.getGeneration());
          json.writeNumberField("age_ms", ageMillis);
          writeArray(
              json,
              "silent_nodes",
              silentNodes,
              node -> {
                writeAddress(json, node.peer().toNodeAddress());
                json.writeStringField(
                    "last_seen", node.time().truncatedTo(ChronoUnit.SECONDS).toString());
              });
        });
  }

  private static void writeStatus(JsonGenerator json, NetworkStatus status) throws IOException {
    json.writeBooleanField("available", status.isAvailable());
    json.writeBooleanField("at_target", status.isAtTarget());
    json.writeNumberField("fault_tolerance", status.getFaultTolerance());
    writeStrings(json, "critical_zones", status.findCriticalZones());
    json.writeBooleanField("depends_on_volunteers", status.dependsOnVolunteers());
    json.writeNumberField("node_count", status.nodes().size());
    json.writeNumberField("reachable_node_count", status.countReachableNodes());
    json.writeNumberField("shard_count", status.shards().size());
    json.writeArrayFieldStart("shards_without_quorum");
    for (long shard : status.findShardsWithoutQuorum()) {
      json.writeString(Shards.formatPrefix(shard));
    }
    json.writeEndArray();
    writeStrings(
        json, "unknown_shards", Lists.transform(status.findUnknownShards(), Shards::formatPrefix));
    json.writeNumberField("unasked_owner_count", status.unaskedOwnerCount());
    Set<Configuration> closed = status.findClosedConfigurations();
    writeArray(json, "shards", status.shards(), shard -> writeShard(json, status, closed, shard));
    writeArray(
        json, "conflicts", status.findConflictingBranches(), branch -> writeBranch(json, branch));
    writeArray(json, "nodes", status.nodes(), node -> writeNode(json, node));
    writeStrings(json, "unreachable_invite_addresses", status.unreachableInviteAddresses());
    writeActivity(json, status.computeActivity());
  }

  private static void writeBranch(JsonGenerator json, ConflictingBranch branch) throws IOException {
    json.writeStringField("shard", Shards.formatPrefix(branch.route().getShard()));
    json.writeStringField("branch", branch.getName());
    json.writeNumberField("epoch", branch.route().toKeyLocation().epoch());
    writeArray(
        json, "holders", branch.holders(), holder -> writeAddress(json, holder.toNodeAddress()));
  }

  /** Returns {@code {"record_count", "missing_shards"}}. */
  public static String formatExport(ExportSummary summary) {
    return formatObject(
        json -> {
          json.writeNumberField("record_count", summary.recordCount());
          writeStrings(json, "missing_shards", summary.missingShards());
        });
  }

  /** Returns the counts of an import, and the keys that it has left out. */
  public static String formatImport(
      ImportCounts counts,
      long repeatedCount,
      List<String> skippedKeys,
      List<String> repeatedKeys) {
    return formatObject(
        json -> {
          json.writeNumberField("written_count", counts.writtenCount());
          json.writeNumberField("unchanged_count", counts.unchangedCount());
          json.writeNumberField("skipped_count", counts.skippedCount());
          json.writeNumberField("repeated_count", repeatedCount);
          writeStrings(json, "skipped_keys", skippedKeys);
          writeStrings(json, "repeated_keys", repeatedKeys);
        });
  }

  /** Returns {@code {"error", "message"}}. */
  public static String formatError(String code, String message) {
    return formatFields(ImmutableMap.of("error", code, "message", message));
  }

  /** Returns {@code {"error", "local_wire_version", "remote_wire_version"}}. */
  public static String formatIncompatibility(IncompatibleVersionException error) {
    return formatFields(
        ImmutableMap.of(
            "error",
            "incompatible_version",
            "local_wire_version",
            error.getLocalWireVersion(),
            "remote_wire_version",
            error.getRemoteWireVersion()));
  }

  /**
   * Returns {@code {"sum": "12"}}. Like a record's value it is a string, which no parser rounds.
   */
  public static String formatSum(long sum) {
    return formatFields(Map.of("sum", Long.toString(sum)));
  }

  /** Returns an object of strings, numbers, booleans and lists of strings. */
  public static String formatFields(Map<String, ?> fields) {
    return formatObject(
        json -> {
          for (Map.Entry<String, ?> field : fields.entrySet()) {
            json.writeFieldName(field.getKey());
            if (field.getValue() instanceof List<?> list) {
              json.writeArray(list.toArray(String[]::new), 0, list.size());
            } else {
              json.writeObject(field.getValue());
            }
          }
        });
  }

  /** Returns committed, refused, unknown or expired. */
  public static String getOutcomeName(TransactionResult result) {
    if (result instanceof TransactionResult.Committed) {
      return "committed";
    } else if (result instanceof TransactionResult.Refused) {
      return "refused";
    }
    return result instanceof TransactionResult.Expired ? "expired" : "unknown";
  }

  /** Returns the external name of an outcome or a refusal reason. */
  public static String getName(Enum<?> constant) {
    return Ascii.toLowerCase(constant.name());
  }

  static void writeRecord(JsonGenerator json, String key, VersionedValue record)
      throws IOException {
    if (HashedKeys.isHashedKey(key)) {
      json.writeStringField("key_hash", HashedKeys.formatHash(key));
    } else {
      json.writeStringField("key", key);
    }
    json.writeNumberField("version", record.getVersion());
    byte[] bytes = record.getBytes();
    if (bytes == null) {
      json.writeNullField("value");
    } else if (Utf8.isWellFormed(bytes)) {
      json.writeFieldName("value");
      json.writeUTF8String(bytes, 0, bytes.length);
    } else {
      json.writeBinaryField("value_base64", bytes);
    }
  }

  private static void writeLocation(JsonGenerator json, KeyLocation location) throws IOException {
    json.writeStringField("shard", location.shard());
    json.writeNumberField("epoch", location.epoch());
    writeArray(json, "owners", location.owners(), owner -> writeAddress(json, owner));
  }

  private static void writeAddress(JsonGenerator json, NodeAddress node) throws IOException {
    json.writeStringField("id", node.id());
    json.writeStringField("address", node.address());
  }

  private static void writeShard(
      JsonGenerator json, NetworkStatus status, Set<Configuration> closed, ShardStatus shard)
      throws IOException {
    writeLocation(json, shard.route().toKeyLocation());
    json.writeNumberField("active_owner_count", shard.activeOwnerCount());
    json.writeNumberField("joining_owner_count", shard.joiningOwnerCount());
    json.writeBooleanField("has_quorum", shard.hasQuorum());
    json.writeNumberField("fault_tolerance", shard.getFaultTolerance());
    json.writeBooleanField("paused_for_handoff", status.isPausedForHandoff(shard));
    json.writeBooleanField("at_target", shard.isAtTarget());
    writeStrings(json, "wait_reasons", shard.waitReasons());
    json.writeNumberField("record_count", shard.recordCount());
    json.writeNumberField("record_bytes", shard.recordBytes());
    for (Configuration configuration : closed) {
      if (configuration.getRoute().equals(shard.route().wire())) {
        String awaited = configuration.getAwaitsAdoptionCheck() ? "adoption_check" : "import";
        json.writeStringField("awaits", configuration.getAwaitsOwners() ? "owners" : awaited);
        return;
      }
    }
  }

  private static void writeNode(JsonGenerator json, NodeStatus node) throws IOException {
    writeAddress(json, node.peer().toNodeAddress());
    StatusReply reply = node.reply();
    json.writeBooleanField("reachable", reply != null);
    writeStrings(json, "warnings", node.getWarnings());
    if (reply == null) {
      return;
    }
    json.writeBooleanField("eligible", node.isEligible());
    json.writeNumberField("eligibility_wait_ms", reply.getEligibilityWaitMillis());
    json.writeNumberField("row_bytes", reply.getRowBytes());
    json.writeNumberField("tombstone_bytes", reply.getTombstoneBytes());
    json.writeStringField("subject", reply.getSubject());
    json.writeStringField("zone", node.getZone());
    json.writeBooleanField("volunteer", node.isVolunteer());
    json.writeNumberField("secret_number", reply.getSecretNumber());
    json.writeStringField("release", reply.getRelease());
    json.writeNumberField("wire_version", reply.getWireVersion());
    json.writeNumberField("uptime_ms", reply.getUptimeMillis());
    json.writeNumberField("lock_count", reply.getLockCount());
  }

  static void writeStrings(JsonGenerator json, String name, List<String> texts) throws IOException {
    json.writeArrayFieldStart(name);
    for (String text : texts) {
      json.writeString(text);
    }
    json.writeEndArray();
  }

  private static void writeActivity(JsonGenerator json, NetworkActivity activity)
      throws IOException {
    json.writeObjectFieldStart("activity");
    json.writeNumberField("window_ms", activity.windowMillis());
    json.writeNumberField("commits_per_second", activity.computeCommitRate());
    json.writeObjectField("lock_to_decision_p50_ms", activity.computeLatencyMillis(50));
    json.writeObjectField("lock_to_decision_p99_ms", activity.computeLatencyMillis(99));
    writeArray(
        json,
        "busiest_records",
        activity.commitCountsByKey().entrySet(),
        entry -> {
          json.writeStringField("key", entry.getKey());
          json.writeNumberField("commits_per_second", activity.computeRate(entry.getValue()));
        });
    json.writeEndObject();
  }

  static <T> void writeArray(
      JsonGenerator json, String name, Iterable<T> elements, FieldWriter<T> writer)
      throws IOException {
    json.writeArrayFieldStart(name);
    for (T element : elements) {
      json.writeStartObject();
      writer.writeFields(element);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  static String formatObject(FieldWriter<JsonGenerator> writer) {
    // Only a generator of bytes can write a record.
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      writeObject(bytes, writer);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return bytes.toString(UTF_8);
  }

  static void writeObject(OutputStream output, FieldWriter<JsonGenerator> writer)
      throws IOException {
    // Closing a generator after a failure writes again, and cannot handle a repeated exception.
    JsonGenerator json = FACTORY.createGenerator(output);
    json.writeStartObject();
    writer.writeFields(json);
    json.writeEndObject();
    json.flush();
    json.close();
  }

  interface FieldWriter<T> {
    void writeFields(T argument) throws IOException;
  }
}
