package org.quorate.testkit.bench;

import com.google.common.base.Suppliers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.quorate.protocol.Peer;
import org.quorate.testkit.profile.LinkSampler;
import org.quorate.testkit.workload.PeerSample;

/** Applies the delay and loss model, and a partition, to the datagrams that an endpoint sends. */
public final class InjectedConditions implements org.quorate.transport.NetworkConditions {
  private static final long FILE_CHECK_MILLIS = 500;

  private final LinkSampler model;
  private final Supplier<Optional<PeerSample>> partition;

  /** Creates conditions that apply while {@code partition} gives a side, even an empty one. */
  InjectedConditions(LinkSampler model, Supplier<Optional<PeerSample>> partition) {
    this.model = model;
    this.partition = partition;
  }

  /** Returns conditions that always apply. */
  public static InjectedConditions createPermanent(LinkSampler model) {
    return new InjectedConditions(model, () -> Optional.of(PeerSample.EMPTY));
  }

  /** Returns conditions that apply while {@code triggerFile} exists. It holds the partition. */
  public static InjectedConditions createTriggered(LinkSampler model, Path triggerFile) {
    return new InjectedConditions(
        model,
        Suppliers.memoizeWithExpiration(
                () -> readPartition(triggerFile), FILE_CHECK_MILLIS, TimeUnit.MILLISECONDS)
            ::get);
  }

  @Override
  public long getDelayMillis(Peer local, Peer remote, int datagramBytes) {
    Optional<PeerSample> side = partition.get();
    if (side.isEmpty()) {
      return 0;
    }
    long delayMillis =
        model.sampleDelayMillis(
            local.publicKey(),
            remote.publicKey(),
            System.currentTimeMillis(),
            ThreadLocalRandom.current());
    return delayMillis == LinkSampler.LOST
            || side.get().separatesPeers(local.publicKey(), remote.publicKey())
        ? DROP
        : delayMillis;
  }

  private static Optional<PeerSample> readPartition(Path triggerFile) {
    try {
      return Optional.of(PeerSample.parse(Files.readString(triggerFile).strip()));
    } catch (IOException exception) {
      return Optional.empty();
    }
  }
}
