package org.quorate.protocol;

import org.quorate.protocol.wire.Change;

/**
 * Arithmetic on the versions of a revived shard. Clients may have seen versions that no survivor
 * has, so a revival moves all versions above a new floor. A key without a row has the floor as its
 * version, and a record keeps its distance from the floor.
 */
public final class VersionFloors {
  /** Every floor is a multiple of this. */
  public static final long STEP = 1L << 40;

  /** Only an import reaches this version. A floor above it could exhaust a whole shard. */
  public static final long MIN_IGNORED_VERSION = 1L << 60;

  private VersionFloors() {}

  /** Returns the lowest floor that is more than half a step above {@code highestVersion}. */
  public static long computeFloorAbove(long highestVersion) {
    return ((highestVersion + STEP / 2) / STEP + 1) * STEP;
  }

  /** Returns what {@code version} becomes when {@code floor} replaces {@code previousFloor}. */
  public static long raiseVersion(long version, long previousFloor, long floor) {
    if (version >= floor) {
      return version;
    }
    return floor + (version >= previousFloor ? version - previousFloor : version % STEP);
  }

  /** Like the other overload, for an exported {@code version}, whose own floor is not known. */
  public static long raiseVersion(long version, long floor) {
    return raiseVersion(version, floor, floor);
  }

  /** Returns {@code change}, which is version-checked, with both of its versions raised. */
  public static Change raiseChange(Change change, long previousFloor, long floor) {
    Change.Replace.Builder replace = change.getReplace().toBuilder();
    replace.setExpectedVersion(raiseVersion(replace.getExpectedVersion(), previousFloor, floor));
    if (replace.getNewVersion() > 0) {
      replace.setNewVersion(raiseVersion(replace.getNewVersion(), previousFloor, floor));
    }
    return Change.newBuilder().setReplace(replace).build();
  }
}
