package org.quorate.api;

/**
 * A node, and where peers reach it.
 *
 * @param id the peer ID in hexadecimal
 * @param address the advertised {@code HOST:PORT}
 */
public record NodeAddress(String id, String address) {
  private static final int SHORT_ID_LENGTH = 8;

  @Override
  public String toString() {
    return id.substring(0, Math.min(id.length(), SHORT_ID_LENGTH)) + "@" + address;
  }
}
