package org.quorate.api;

import com.google.common.collect.ImmutableList;
import java.util.List;

/**
 * A finished export. Keep it to {@linkplain ExportOptions#withSince export the changes since}.
 *
 * @param network the ID and generation of the network, followed by the names of its shards' latest
 *     adoptions or revivals and of their configurations. It differs between exports of one network
 * @param timestamp the snapshot's position in the order of commits
 * @param prefix what every exported key starts with
 * @param missingShards the shards, in binary digits, whose records are missing wholly or in part
 * @param revocations the network's signed revocations of credentials, in base64. An import into the
 *     same network applies them
 */
public record ExportSummary(
    String network,
    long timestamp,
    String prefix,
    List<String> missingShards,
    long recordCount,
    List<String> revocations) {
  /** Copies the lists. */
  public ExportSummary {
    missingShards = ImmutableList.copyOf(missingShards);
    revocations = ImmutableList.copyOf(revocations);
  }

  /** Creates the summary of an export that has no revocations. */
  public ExportSummary(
      String network, long timestamp, String prefix, List<String> missingShards, long recordCount) {
    this(network, timestamp, prefix, missingShards, recordCount, ImmutableList.of());
  }
}
