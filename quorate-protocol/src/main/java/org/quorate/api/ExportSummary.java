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
 */
public record ExportSummary(
    String network, long timestamp, String prefix, List<String> missingShards, long recordCount) {
  /** Copies the list. */
  public ExportSummary {
    missingShards = ImmutableList.copyOf(missingShards);
  }
}
