package org.quorate.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.quorate.protocol.KeyLayout;

/** Expected versions and writes that commit together or not at all. Immutable. */
public final class TransactionRequest {
  private final Map<String, Long> expectedVersions;
  private final Map<String, Write> writes;

  private TransactionRequest(Builder builder) {
    expectedVersions = ImmutableMap.copyOf(builder.expectedVersions);
    writes = ImmutableMap.copyOf(builder.writes);
  }

  /** Returns an empty builder. */
  public static Builder newBuilder() {
    return new Builder();
  }

  /** Returns the version that each checked record must have. */
  public Map<String, Long> getExpectedVersions() {
    return expectedVersions;
  }

  /** Returns the write of each changed record. */
  public Map<String, Write> getWrites() {
    return writes;
  }

  /**
   * Builds a request. Each key takes one write. A method throws {@link IllegalArgumentException} as
   * soon as its input breaks one of the {@link Limits}.
   */
  public static final class Builder {
    private final Map<String, Long> expectedVersions = new LinkedHashMap<>();
    private final Map<String, Write> writes = new LinkedHashMap<>();
    private final Set<String> keys = new HashSet<>();
    private long byteCount;

    private Builder() {}

    /** Requires {@code key} to have {@code version}; 0 means that it never existed. */
    public Builder expect(String key, long version) {
      checkArgument(version >= 0, "expected version of \"%s\" is negative: %s", key, version);
      addKey(key);
      expectedVersions.put(key, version);
      return this;
    }

    /** Sets {@code key} to {@code value}. */
    public Builder put(String key, byte[] value) {
      return write(key, new Write.Put(value, 0));
    }

    /** Sets {@code key} to the UTF-8 bytes of {@code value}. */
    public Builder put(String key, String value) {
      return write(key, new Write.Put(Limits.encodeText(value), 0));
    }

    /** Deletes {@code key}. */
    public Builder delete(String key) {
      return write(key, new Write.Delete(0));
    }

    /** Adds {@code delta} if the result lies in [{@code min}, {@code max}]. Absent counts as 0. */
    public Builder add(String key, long delta, long min, long max) {
      return write(key, new Write.Add(delta, min, max));
    }

    /** Adds {@code delta} with no bounds. */
    public Builder add(String key, long delta) {
      return add(key, delta, Long.MIN_VALUE, Long.MAX_VALUE);
    }

    /** Appends {@code suffix} to the value. An absent record counts as empty. */
    public Builder append(String key, byte[] suffix) {
      return write(key, new Write.Append(suffix));
    }

    /** Appends the UTF-8 bytes of {@code suffix}. An absent record counts as empty. */
    public Builder append(String key, String suffix) {
      return write(key, new Write.Append(Limits.encodeText(suffix)));
    }

    /** Applies {@code write} to {@code key}. */
    public Builder write(String key, Write write) {
      Limits.checkHashedKeyUse(key, write instanceof Write.Delete);
      int keyBytes = addKey(key);
      checkArgument(!writes.containsKey(key), "key \"%s\" has more than one write", key);
      byteCount += keyBytes;
      if (write instanceof Write.Put put) {
        addValue(key, put.getSize());
      } else if (write instanceof Write.Append append) {
        addValue(key, append.getSize());
      } else if (write instanceof Write.Add add) {
        checkArgument(
            add.min() <= add.max(), "min %s of \"%s\" exceeds max %s", add.min(), key, add.max());
      }
      writes.put(key, write);
      return this;
    }

    /**
     * Returns the request.
     *
     * @throws IllegalArgumentException if it is too large, or has both a key and its hashed key
     */
    public TransactionRequest build() {
      return buildForLayouts(KeyLayout.values());
    }

    /**
     * Like {@link #build}, but rejects a key beside its hashed key only if both name one record in
     * the network of {@code invite}. An import needs that; applications do not.
     */
    public TransactionRequest buildForNetwork(Invite invite) {
      return buildForLayouts(KeyLayout.fromGenesis(invite.getGenesis()));
    }

    private TransactionRequest buildForLayouts(KeyLayout... layouts) {
      Limits.checkDistinctRecords(keys, layouts);
      checkArgument(
          byteCount <= Limits.MAX_TRANSACTION_BYTES,
          "transaction has %s bytes; the limit is %s",
          byteCount,
          Limits.MAX_TRANSACTION_BYTES);
      return new TransactionRequest(this);
    }

    /** Returns the size of {@code key}, which counts towards the limit only if it is written. */
    private int addKey(String key) {
      int length = Limits.checkKey(key);
      keys.add(key);
      Limits.checkRecordCount(keys.size());
      return length;
    }

    private void addValue(String key, int valueBytes) {
      checkArgument(
          valueBytes <= Limits.MAX_VALUE_BYTES,
          "value of \"%s\" has %s bytes; the limit is %s",
          key,
          valueBytes,
          Limits.MAX_VALUE_BYTES);
      byteCount += valueBytes;
    }
  }
}
