package org.quorate.testkit.simulation.network;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import org.quorate.protocol.wire.Message;

/**
 * One random stream for each directed link and message type. A packet's delay, loss and duplication
 * depend only on the seed, the link, the type of its first message, and the number of earlier
 * messages of that type on that link. An added message therefore changes no other stream.
 */
final class PacketRandomness {
  private static final int HOST_INDEX_BITS = 24;
  private static final int TYPE_BITS = 16;

  private final long seed;
  private final Multiset<Long> usedStreams = HashMultiset.create();

  PacketRandomness(long seed) {
    this.seed = seed;
  }

  /** Returns the randomness of the next packet. Those with no {@code messages} share one stream. */
  Random createRandom(SimulatedHost sender, SimulatedHost recipient, List<Message> messages) {
    long link = (long) sender.getIndex() << HOST_INDEX_BITS | recipient.getIndex();
    long packetSeed =
        drawSeed(link, messages.isEmpty() ? Message.getDefaultInstance() : messages.get(0));
    // Each stream advances with its messages, whether or not they share a packet with another type.
    for (int index = 1; index < messages.size(); index++) {
      drawSeed(link, messages.get(index));
    }
    return new Random(packetSeed);
  }

  private long drawSeed(long link, Message message) {
    long stream = mixBits(seed + (link << TYPE_BITS | message.getBodyCase().getNumber()));
    return mixBits(stream + usedStreams.add(stream, 1));
  }

  private static long mixBits(long value) {
    return new SplittableRandom(value).nextLong();
  }
}
