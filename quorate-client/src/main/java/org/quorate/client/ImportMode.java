package org.quorate.client;

/** Which stored records an import replaces. A deleted record counts as stored. */
public enum ImportMode {
  /** Writes only keys that were never written, so it undoes no commit. */
  CREATE,

  /** Also replaces a record whose version is below that of the imported record. */
  OVERWRITE_OLDER,

  /** Replaces every record that differs, which undoes the commits since the export. */
  OVERWRITE
}
