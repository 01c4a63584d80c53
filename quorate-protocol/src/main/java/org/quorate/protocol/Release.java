package org.quorate.protocol;

/** The versions of this build. They are constants, because a minified app has no manifest. */
public final class Release {
  /** The version in the POMs; release/check compares the two. */
  public static final String VERSION = "0.4.0";

  /** Release 0.1.0 had version 1, and sends no notice of a mismatch. */
  public static final int WIRE_VERSION = 7;

  private Release() {}
}
