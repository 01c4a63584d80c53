package org.quorate.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import org.quorate.protocol.wire.Genesis;

/** How a network maps keys to positions. It is fixed for the life of the network's stores. */
public enum KeyLayout {
  /** A position is the hash of the key. Networks from before release 0.3.0 have this layout. */
  UNPARTITIONED,
  /** The keys of one of the {@link Partitions} share the top bits of their positions. */
  PARTITIONED;

  /**
   * Marks an imported tombstone at its key's position in the other layout, once the key's own row
   * includes its version. No row can be removed, so imports and exports ignore this one. The
   * markers of imported deletions have this version too, and are exported.
   */
  public static final long RETIRED_ORPHAN_VERSION = (1L << 62) + (1L << 60) + (1L << 59) + 1;

  /** Returns the layout of a network with {@code genesis}. */
  public static KeyLayout fromGenesis(Genesis genesis) {
    return genesis.getPartitioned() ? PARTITIONED : UNPARTITIONED;
  }

  /** Throws {@link IllegalArgumentException} unless this layout has partitions. */
  public void checkListable() {
    checkArgument(
        this == PARTITIONED,
        "this network was created before release 0.3.0, so it has no partitions to list; export it, and restore it with 'quorate init --restore'");
  }

  /** Returns the position that decides which shard holds {@code key}. */
  public long computePosition(ByteString key) {
    long position = Keys.computeUnpartitionedPosition(key);
    ByteString partition = this == PARTITIONED ? Partitions.findPartition(key) : null;
    return partition == null
        ? position
        : Partitions.computeStart(partition) + position % Partitions.POSITION_COUNT;
  }

  /**
   * Returns the name of a user's {@code key} that omits its text: 0xFE, the position, and the first
   * 16 bytes of the key's SHA-256. A tombstone keeps only this name. Idempotent.
   */
  public ByteString hashKey(ByteString key) {
    return Keys.isHashedKey(key)
        ? key
        : Keys.createHashedKey(computePosition(key), Keys.computeKeyHash(key));
  }

  /** Like the other overload, for keys in the form of the API. */
  public String hashKey(String key) {
    return Keys.decodeKey(hashKey(Keys.encodeKey(key)));
  }
}
