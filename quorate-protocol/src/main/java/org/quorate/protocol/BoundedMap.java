package org.quorate.protocol;

import java.util.LinkedHashMap;
import java.util.Map;

/** A map that evicts its least recently used entry beyond a fixed size. Not thread-safe. */
public final class BoundedMap<K, V> extends LinkedHashMap<K, V> {
  private static final long serialVersionUID = 1;

  private final int maxSize;

  /** Creates a map of at most {@code maxSize} entries. */
  public BoundedMap(int maxSize) {
    super(16, 0.75f, /* accessOrder= */ true);
    this.maxSize = maxSize;
  }

  @Override
  protected boolean removeEldestEntry(Map.Entry<K, V> eldest) {
    return size() > maxSize;
  }
}
