package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Joiner;
import com.google.common.base.Utf8;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import org.quorate.api.ExportSummary;
import org.quorate.api.KeyLocation;
import org.quorate.api.NodeAddress;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.client.status.ConflictingBranch;
import org.quorate.client.status.NetworkStatus;
import org.quorate.client.status.NodeStatus;
import org.quorate.client.status.ShardStatus;
import org.quorate.gateway.json.JsonForms;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.StatusReply;

/** Formats results for a terminal. Scripts use {@link JsonForms}, which is unambiguous. */
final class TextForms {
  private static final CharMatcher BIDIRECTIONAL_CONTROLS =
      CharMatcher.inRange((char) 0x202a, (char) 0x202e)
          .or(CharMatcher.inRange((char) 0x2066, (char) 0x2069));

  /** In a larger network, only the JSON form has the nodes that need no attention. */
  private static final int MAX_LISTED_NODE_COUNT = 64;

  private TextForms() {}

  static String formatResult(TransactionResult result) {
    String line = JsonForms.getOutcomeName(result) + " " + result.id();
    if (result instanceof TransactionResult.Refused refused) {
      return line
          + " ("
          + JsonForms.getName(refused.reason())
          + "): "
          + escapeText(refused.detail());
    }
    if (result instanceof TransactionResult.Committed committed) {
      return line
          + (committed.byEarlierCall() ? " (by an earlier call)" : "")
          + (committed.result() == null ? "" : ": " + escapeText(committed.result().toString()));
    }
    return line;
  }

  static String formatRecords(Map<String, VersionedValue> records) {
    StringJoiner lines = new StringJoiner("\n");
    records.forEach(
        (key, record) ->
            lines.add(escapeText(key) + "\t" + record.getVersion() + "\t" + formatValue(record)));
    return lines.toString();
  }

  static Optional<String> describeMissingShards(ExportSummary summary) {
    return summary.missingShards().isEmpty()
        ? Optional.empty()
        : Optional.of(
            "the export is partial; missing shards: "
                + escapeText(String.join(", ", summary.missingShards())));
  }

  static String formatLocation(KeyLocation location) {
    StringJoiner lines = new StringJoiner("\n");
    lines.add("shard " + formatShard(location.shard()) + ", epoch " + location.epoch());
    for (NodeAddress owner : location.owners()) {
      lines.add("owner " + owner.id() + " " + owner.address());
    }
    return lines.toString();
  }

  /** Returns the totals, a line for each shard that needs attention, and the nodes. */
  static String formatStatus(NetworkStatus status) {
    StringJoiner lines = new StringJoiner("\n");
    List<Long> unknownShards = status.findUnknownShards();
    boolean hasOutage =
        !status.findShardsWithoutQuorum().isEmpty() || !status.findClosedConfigurations().isEmpty();
    lines.add(hasOutage ? "unavailable" : unknownShards.isEmpty() ? "available" : "unknown");
    lines.add(
        "nodes: "
            + status.countReachableNodes()
            + " of "
            + status.nodes().size()
            + " answered"
            + (status.unaskedOwnerCount() == 0
                ? ""
                : "; " + status.unaskedOwnerCount() + " further owners were not asked"));
    lines.add(
        "shards: %s, of which %s at target and %s without a quorum"
            .formatted(
                status.shards().size() + status.unroutedShards().size(),
                status.shards().stream().filter(ShardStatus::isAtTarget).count(),
                status.findShardsWithoutQuorum().size()));
    if (unknownShards.isEmpty()) {
      formatTolerance(status).forEach(lines::add);
    } else {
      lines.add(
          unknownShards.size()
              + " shards are unknown, because too few nodes were asked in time; raise --timeout");
    }
    for (long shard :
        Iterables.filter(status.unroutedShards(), unrouted -> !unknownShards.contains(unrouted))) {
      lines.add("shard " + formatShard(shard) + ": no quorum; no node gave its route");
    }
    for (ShardStatus shard : status.shards()) {
      if (!shard.isAtTarget() && !shard.isUnknown()) {
        lines.add(
            "shard %s: %s; %s of %s owners active in epoch %s; %s"
                .formatted(
                    formatShard(shard.route().getShard()),
                    shard.hasQuorum() ? "not at target" : "no quorum",
                    shard.activeOwnerCount(),
                    shard.route().owners().size(),
                    shard.route().toKeyLocation().epoch(),
                    escapeText(String.join("; ", shard.waitReasons()))));
      }
    }
    formatConflicts(status).forEach(lines::add);
    for (NodeStatus node : status.nodes()) {
      String prefix = "node " + node.peer() + ": ";
      StatusReply reply = node.reply();
      if (reply == null) {
        lines.add(prefix + "no answer");
      } else if (status.nodes().size() <= MAX_LISTED_NODE_COUNT) {
        lines.add(
            prefix
                + escapeText(
                    "zone "
                        + node.getZone()
                        + (node.isVolunteer() ? ", volunteer" : "")
                        + (reply.getSubject().isEmpty()
                            ? ", full invite"
                            : ", subject " + reply.getSubject())));
      }
      node.getWarnings().forEach(warning -> lines.add(prefix + escapeText(warning)));
    }
    for (String address : status.unreachableInviteAddresses()) {
      lines.add("invite address " + escapeText(address) + ": no answer");
    }
    return lines.toString();
  }

  private static List<String> formatTolerance(NetworkStatus status) {
    List<String> lines = new ArrayList<>();
    if (status.shards().stream().noneMatch(ShardStatus::hasQuorum)) {
      return lines;
    }
    int tolerance = status.getFaultTolerance();
    if (tolerance > 0) {
      lines.add(
          "fault tolerance: any "
              + tolerance
              + (tolerance == 1 ? " machine" : " machines")
              + " may fail");
    } else if (status.shards().stream().anyMatch(shard -> shard.route().owners().size() == 1)) {
      lines.add(
          "fault tolerance: none; a shard has one owner, so the loss of one disk loses records");
    } else {
      lines.add("fault tolerance: none; a shard has no owner to spare");
    }
    List<String> zones = status.findCriticalZones();
    lines.add(
        zones.isEmpty()
            ? "zones: would survive the loss of any one"
            : "zones: would not survive the loss of " + escapeText(String.join(", or of ", zones)));
    if (status.dependsOnVolunteers()) {
      lines.add("volunteers: would not survive their loss");
    }
    return lines;
  }

  /** Returns the lines that describe each conflicting branch and the remedy, or none. */
  static List<String> formatConflicts(NetworkStatus status) {
    List<String> lines = new ArrayList<>();
    for (ConflictingBranch branch : status.findConflictingBranches()) {
      lines.add(
          "shard %s: conflict; branch %s has epoch %s and %s owners; copies on %s"
              .formatted(
                  formatShard(branch.route().getShard()),
                  branch.getName(),
                  branch.route().toKeyLocation().epoch(),
                  branch.route().owners().size(),
                  branch.holders().isEmpty()
                      ? "no node that answered"
                      : Joiner.on(", ").join(branch.holders())));
      lines.add("  to keep it: " + branch.formatKeepCommand());
    }
    if (!lines.isEmpty()) {
      lines.add(
          "Each branch may have commits that the others lack. Keeping one sets the records of the others aside.");
    }
    return lines;
  }

  /** Escapes control characters, so that stored text cannot drive the terminal or be reordered. */
  static String escapeText(String text) {
    StringBuilder escaped = new StringBuilder();
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == '\n') {
        escaped.append("\\n");
      } else if (Character.isISOControl(character) || BIDIRECTIONAL_CONTROLS.matches(character)) {
        escaped.append("\\u%04x".formatted((int) character));
      } else {
        escaped.append(character);
      }
    }
    return escaped.toString();
  }

  static String formatShard(long shard) {
    return formatShard(Shards.formatPrefix(shard));
  }

  private static String formatShard(String prefix) {
    return prefix.isEmpty() ? "(root)" : prefix;
  }

  private static String formatValue(VersionedValue record) {
    byte[] bytes = record.getBytes();
    if (bytes == null) {
      return "(absent)";
    }
    return Utf8.isWellFormed(bytes)
        ? escapeText(new String(bytes, UTF_8))
        : "(base64) " + Base64.getEncoder().encodeToString(bytes);
  }
}
