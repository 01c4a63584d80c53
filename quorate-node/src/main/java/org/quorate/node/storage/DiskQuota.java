package org.quorate.node.storage;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.HashSet;
import java.util.Set;

/**
 * A limit on the total size of one or more stores, such as those of a machine's nodes. It is no
 * part of the supported API. Thread-safe.
 */
public final class DiskQuota {
  private final long limitBytes;

  /** Guarded by this. */
  private final Set<Account> accounts = new HashSet<>();

  private volatile long totalUsedBytes;

  /** Creates a quota that no store uses yet. */
  public DiskQuota(long limitBytes) {
    checkArgument(limitBytes > 0, "diskLimitBytes must be positive, got %s", limitBytes);
    this.limitBytes = limitBytes;
  }

  long getLimitBytes() {
    return limitBytes;
  }

  long getUsedBytes() {
    return totalUsedBytes;
  }

  synchronized Account openAccount() {
    Account account = new Account();
    accounts.add(account);
    return account;
  }

  /** The part of the quota that one open store uses and has reserved. */
  final class Account {
    private long usedBytes;

    /** The size that the store reaches with its running copies. */
    private long reservedSizeBytes;

    void setUsedBytes(long byteCount) {
      synchronized (DiskQuota.this) {
        usedBytes = byteCount;
        totalUsedBytes = accounts.stream().mapToLong(account -> account.usedBytes).sum();
      }
    }

    /** See {@link org.quorate.protocol.runtime.Storage#reserveRoom}. */
    boolean reserveRoom(long byteCount) {
      synchronized (DiskQuota.this) {
        long freeBytes = limitBytes - usedBytes;
        for (Account other : accounts) {
          freeBytes -= other == this ? 0 : Math.max(other.usedBytes, other.reservedSizeBytes);
        }
        boolean fits = byteCount <= freeBytes;
        if (fits || byteCount == 0) {
          reservedSizeBytes = byteCount == 0 ? 0 : usedBytes + byteCount;
        }
        return fits;
      }
    }

    void close() {
      synchronized (DiskQuota.this) {
        accounts.remove(this);
        setUsedBytes(0);
      }
    }
  }
}
