package org.quorate.api;

import com.google.common.collect.ImmutableList;
import java.util.List;

/**
 * Where a key is stored.
 *
 * @param shard the shard's prefix in binary digits; empty if the network has one shard
 * @param epoch the number of the shard's configuration; it rises by 1 at a handoff, and by more at
 *     a revival
 * @param owners the nodes of that configuration
 */
public record KeyLocation(String shard, long epoch, List<NodeAddress> owners) {
  /** Copies {@code owners}. */
  public KeyLocation {
    owners = ImmutableList.copyOf(owners);
  }
}
