package org.quorate.node.restore;

import java.util.List;
import org.quorate.protocol.wire.Record;

/** Keeps for an operator the records that a node deletes although no owner may have them. */
public interface RecordArchive {
  /** What the records of one call are. */
  enum Kind {
    /** Committed versions. */
    RECORDS,
    /** The versions that write locks would install. Their transactions may not have committed. */
    LOCKS
  }

  /** Returns true once {@code records} are durable, or false if they cannot be written now. */
  boolean archiveRecords(Kind kind, List<Record> records);
}
