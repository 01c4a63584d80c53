package org.quorate.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import org.quorate.protocol.runtime.Network;

/** Divides a list that may exceed the largest message. */
public final class MessageParts {
  private MessageParts() {}

  /** Returns views of {@code items}. Each ends once it exceeds {@link Network#MAX_PART_BYTES}. */
  public static <T> List<List<T>> splitBySize(List<T> items, ToIntFunction<T> getByteCount) {
    List<List<T>> parts = new ArrayList<>(1);
    int startIndex = 0;
    int byteCount = 0;
    for (int index = 0; index < items.size(); index++) {
      byteCount += getByteCount.applyAsInt(items.get(index));
      if (byteCount > Network.MAX_PART_BYTES || index == items.size() - 1) {
        parts.add(
            index + 1 - startIndex == items.size() ? items : items.subList(startIndex, index + 1));
        startIndex = index + 1;
        byteCount = 0;
      }
    }
    return parts;
  }
}
