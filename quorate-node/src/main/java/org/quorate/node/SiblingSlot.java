package org.quorate.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.Random;
import org.quorate.node.storage.DataDirectory;
import org.quorate.node.storage.DataDirectory.TextFile;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.transport.Identity;

/**
 * The part of the key space in which a further node of a machine has its position. It is no part of
 * the supported API.
 *
 * @param machineId the position of the machine's first node
 * @param index 1 for the first sibling
 */
public record SiblingSlot(long machineId, int index) {
  private static final int INDEX_BITS = 4;

  /** The most nodes of one machine. */
  public static final int MAX_NODE_COUNT = 1 << INDEX_BITS;

  /** Validates {@code index}. */
  public SiblingSlot {
    checkArgument(
        index >= 1 && index < MAX_NODE_COUNT,
        "the index of a sibling must be from 1 to %s, got %s",
        MAX_NODE_COUNT - 1,
        index);
  }

  /**
   * Generates an identity in this slot. The first 2^n nodes of a machine differ in the first n bits
   * of their positions, so each is the closest to an equal part of the key space.
   */
  public Identity generateIdentity(Random random) {
    long expectedPrefix = Integer.reverse(index) >>> (Integer.SIZE - INDEX_BITS);
    while (true) {
      Identity identity = Identity.generate(random);
      long position = new Peer(identity.getPublicKey(), new InetSocketAddress(0)).computePosition();
      if ((position ^ machineId) >>> (Shards.POSITION_BITS - INDEX_BITS) == expectedPrefix) {
        return identity;
      }
    }
  }

  /** Gives a new {@code directory} an identity in this slot, or verifies its machine ID. */
  void prepareDirectory(DataDirectory directory) throws IOException {
    if (directory.readText(TextFile.IDENTITY) == null && !directory.hasStore()) {
      // The identity is last, so that it never runs without the machine ID.
      directory.writeText(TextFile.MACHINE, Long.toString(machineId));
      NodeRuntime.writeIdentity(directory, generateIdentity(new SecureRandom()));
    }
    checkArgument(
        readMachineId(directory) == machineId,
        "the node in %s was not created as a sibling of this node; retire it with `quorate leave`",
        directory.getPath());
  }

  /** Returns the machine ID of the sibling in {@code directory}, or 0 for any other node. */
  static long readMachineId(DataDirectory directory) throws IOException {
    String text = directory.readText(TextFile.MACHINE);
    Long machineId = Longs.tryParse(text == null ? "0" : text);
    if (machineId == null) {
      throw new IOException(
          "the file named machine in "
              + directory.getPath()
              + " is damaged; restore it, or start with an empty data directory");
    }
    return machineId;
  }
}
