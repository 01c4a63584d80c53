package org.quorate.cli;

import com.google.common.collect.Lists;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.node.SiblingSlot;
import org.quorate.node.storage.DataDirectory;

/** The data directories of {@code quorate node --nodes N}. The first node's contains the others. */
final class SiblingDirectories {
  private SiblingDirectories() {}

  /** Returns the directory of node {@code index}, which for 0 is {@code directory} itself. */
  static Path getDirectory(Path directory, int index) {
    return index == 0 ? directory : directory.resolve("sibling-" + index);
  }

  /** Returns the directories from {@code firstIndex} on whose nodes have a store or are retired. */
  static List<Path> listDirectories(Path directory, int firstIndex) {
    return IntStream.range(firstIndex, SiblingSlot.MAX_NODE_COUNT)
        .mapToObj(index -> getDirectory(directory, index))
        .filter(path -> DataDirectory.hasStore(path) || DataDirectory.isRetired(path))
        .toList();
  }

  /** Returns the directory of the sibling with the highest index that is not retired, or null. */
  static @Nullable Path findLastUnretired(Path directory) {
    return Lists.reverse(listDirectories(directory, /* firstIndex= */ 1)).stream()
        .filter(path -> !DataDirectory.isRetired(path))
        .findFirst()
        .orElse(null);
  }
}
