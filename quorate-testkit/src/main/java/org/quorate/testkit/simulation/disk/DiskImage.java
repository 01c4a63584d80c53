package org.quorate.testkit.simulation.disk;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The durable contents of a disk at one instant. */
public final class DiskImage {
  /** An empty disk. */
  public static final DiskImage EMPTY = new DiskImage(createEntryMap());

  private final NavigableMap<ByteString, ByteString> entries;

  DiskImage(NavigableMap<ByteString, ByteString> entries) {
    this.entries = entries;
  }

  /** Returns an image that holds {@code entries}. */
  public static DiskImage fromEntries(Map<ByteString, ByteString> entries) {
    NavigableMap<ByteString, ByteString> copy = createEntryMap();
    copy.putAll(entries);
    return new DiskImage(copy);
  }

  /** Returns the value of {@code key}; empty if there is none. */
  public ByteString getValue(ByteString key) {
    return entries.getOrDefault(key, ByteString.EMPTY);
  }

  /** Returns the values whose keys are in [{@code start}, {@code end}). */
  public Collection<ByteString> getValues(ByteString start, ByteString end) {
    return Collections.unmodifiableCollection(entries.subMap(start, end).values());
  }

  private static NavigableMap<ByteString, ByteString> createEntryMap() {
    return new TreeMap<>(ByteString.unsignedLexicographicalComparator());
  }

  NavigableMap<ByteString, ByteString> copyEntries() {
    return new TreeMap<>(entries);
  }
}
