package org.quorate.node.storage;

import java.io.IOException;

/** Receives entries; a later one replaces an earlier one with the same key. */
interface EntrySink {
  void addEntry(Entry entry) throws IOException;
}
