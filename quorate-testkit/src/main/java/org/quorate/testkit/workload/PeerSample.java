package org.quorate.testkit.workload;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.SplittableRandom;
import org.quorate.protocol.Peer;

/** A pseudorandom {@code fraction} of all peers, on which every process agrees. */
public record PeerSample(double fraction, long seed) {
  /** The sample with no peer. */
  public static final PeerSample EMPTY = new PeerSample(0, 0);

  /** Parses the result of {@link #formatNumbers}; any other {@code text} is the empty sample. */
  public static PeerSample parse(String text) {
    List<String> numbers = Splitter.on(',').splitToList(text);
    return !text.matches("\\d\\.\\d+(E-\\d+)?,-?\\d{1,18}")
        ? EMPTY
        : new PeerSample(Double.parseDouble(numbers.get(0)), Long.parseLong(numbers.get(1)));
  }

  /** Returns the form that {@link #parse} reads. */
  public String formatNumbers() {
    return fraction + "," + seed;
  }

  /** Returns whether the peer with {@code publicKey} is in the sample. */
  public boolean containsPeer(ByteString publicKey) {
    return fraction > 0
        && new SplittableRandom(seed << Integer.SIZE ^ publicKey.hashCode()).nextDouble()
            < fraction;
  }

  /** Returns whether exactly one of two peers is in the sample. An unknown key is on both sides. */
  public boolean separatesPeers(ByteString senderKey, ByteString recipientKey) {
    return containsPeer(senderKey) != containsPeer(recipientKey)
        && !recipientKey.equals(Peer.UNKNOWN_KEY);
  }
}
