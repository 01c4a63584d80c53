package org.quorate.protocol.transaction.value;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.protocol.Peer;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReadReply;
import org.quorate.protocol.wire.ReadRequest;
import org.quorate.protocol.wire.Record;

/**
 * Fetches the values that owners omit from a snapshot's replies, each from one owner. A download
 * may be slow, and fails only when its source stops answering small requests too. One that barely
 * advances, or that an idle owner would repeat much faster, gets a second source beside it, and the
 * first to finish ends the other.
 */
public final class ValueDownloads {
  /** Well below what the transport reassembles from one sender. */
  private static final int MAX_DOWNLOADING_BYTES = 2 << 20;

  /** A slow owner thus delays no more than the largest value, and the others serve the rest. */
  private static final int MAX_OWNER_BYTES = Limits.MAX_VALUE_BYTES;

  /** The rate at which the largest value takes half of the default timeout. */
  private static final int MIN_INTERVAL_BYTES = 40 * 1_024;

  private static final long RATE_INTERVAL_MILLIS = 1_500;
  private static final long PROBE_INTERVAL_MILLIS = 1_500;
  private static final long PROBE_TIMEOUT_MILLIS = 2_500;
  private static final long DOWNLOAD_TIMEOUT_MILLIS = 60_000;

  /** An owner, and its reply without the value. */
  private record Source(Peer owner, ReadReply.Entry entry) {
    long getVersion() {
      return entry.getRecord().getVersion();
    }

    int getByteCount() {
      return entry.getOmittedValueBytes();
    }
  }

  /** The size and the duration of a successful download. */
  private record Sample(int byteCount, long durationMillis) {
    long predictMillis(int otherByteCount) {
      return durationMillis * Math.max(otherByteCount, byteCount) / byteCount;
    }
  }

  private final PeerContext context;
  private final Runnable onProgress;

  /** The sources that have not been tried, for each key in the order of their replies. */
  private final Map<ByteString, Deque<Source>> sourcesByKey = new LinkedHashMap<>();

  private final Multimap<ByteString, Download> downloadsByKey = LinkedHashMultimap.create();
  private final Map<ByteString, Record> recordsByKey = new HashMap<>();
  private final Map<Peer, Sample> latestSamplesByOwner = new LinkedHashMap<>();

  /** Each owner occurs once for each byte of its downloads that do not lag. */
  private final Multiset<Peer> downloadingBytes = HashMultiset.create();

  private boolean downloadsNamedVersions;

  /** Creates an idle instance; {@code onProgress} runs after each download, failed ones too. */
  public ValueDownloads(PeerContext context, Runnable onProgress) {
    this.context = context;
    this.onProgress = onProgress;
  }

  /** Asks each source for the version that its reply has named, even if it has a later one. */
  public void downloadNamedVersions() {
    downloadsNamedVersions = true;
  }

  /** Downloads the value that {@code entry} omits, unless that version is already downloaded. */
  public void addSource(Peer owner, ReadReply.Entry entry) {
    Deque<Source> sources =
        sourcesByKey.computeIfAbsent(entry.getRecord().getKey(), key -> new ArrayDeque<>());
    long version = entry.getRecord().getVersion();
    sources.removeIf(source -> source.owner().equals(owner) || source.getVersion() < version);
    sources.add(new Source(owner, entry));
    startDownloads();
  }

  /** Returns the newest record downloaded for {@code key}, which has version 0 if there is none. */
  public Record getRecord(ByteString key) {
    return recordsByKey.getOrDefault(key, Record.getDefaultInstance());
  }

  /** Returns whether a download of {@code key} is running or waiting to. */
  public boolean isPending(ByteString key) {
    return downloadsByKey.containsKey(key) || sourcesByKey.containsKey(key);
  }

  public void close() {
    sourcesByKey.clear();
    new ArrayList<>(downloadsByKey.values()).forEach(Download::close);
  }

  private void startDownloads() {
    for (Map.Entry<ByteString, Deque<Source>> entry : sourcesByKey.entrySet()) {
      long version = getRecord(entry.getKey()).getVersion();
      Deque<Source> sources = entry.getValue();
      Collection<Download> running = downloadsByKey.get(entry.getKey());
      sources.removeIf(
          source ->
              source.getVersion() <= version
                  || Iterables.any(
                      running,
                      download ->
                          download.source.owner().equals(source.owner())
                              && download.source.getVersion() >= source.getVersion()));
      Source next = Iterables.find(sources, this::hasRoom, null);
      if (next != null && Iterables.all(running, download -> download.isLagging)) {
        sources.remove(next);
        new Download(entry.getKey(), next).start();
      }
    }
    sourcesByKey.values().removeIf(Deque::isEmpty);
  }

  private boolean hasRoom(Source source) {
    int ownerBytes = downloadingBytes.count(source.owner());
    return downloadingBytes.size() < MAX_DOWNLOADING_BYTES
        && (ownerBytes == 0 || ownerBytes + source.getByteCount() <= MAX_OWNER_BYTES);
  }

  private long sumReceivedBytes(Set<Peer> owners) {
    return owners.stream().mapToLong(context.environment().network()::getReceivedBytes).sum();
  }

  private final class Download {
    private final ByteString key;
    private final Source source;
    private final long startMillis = context.getMonotonicMillis();
    private Timer call = Timer.NONE;
    private Timer probe = Timer.NONE;
    private Timer rateCheck = Timer.NONE;

    /** A lagging download does not count toward {@link #downloadingBytes}. */
    private boolean isLagging;

    Download(ByteString key, Source source) {
      this.key = key;
      this.source = source;
    }

    void start() {
      context.countEvent("value_downloads");
      downloadsByKey.put(key, this);
      downloadingBytes.add(source.owner(), source.getByteCount());
      call = readRecord(/* omitsValue= */ false, DOWNLOAD_TIMEOUT_MILLIS, this::finish);
      scheduleRateCheck();
      probe = context.schedule(PROBE_INTERVAL_MILLIS, this::sendProbe);
    }

    void close() {
      call.cancel();
      probe.cancel();
      rateCheck.cancel();
      downloadsByKey.remove(key, this);
      markLagging();
    }

    private void markLagging() {
      downloadingBytes.remove(source.owner(), isLagging ? 0 : source.getByteCount());
      isLagging = true;
    }

    /** The owners that answered the read with this version may all be faulty. */
    private void addRemainingOwners() {
      ShardRoute route = context.routes().findRoute(context.routes().computePosition(key));
      if (route != null && !sourcesByKey.containsKey(key)) {
        sourcesByKey.put(
            key,
            new ArrayDeque<>(
                Lists.transform(route.owners(), owner -> new Source(owner, source.entry()))));
      }
    }

    private void scheduleRateCheck() {
      // While other downloads use the link, another source would only compete with them.
      Set<Peer> owners = new HashSet<>();
      downloadsByKey.values().forEach(download -> owners.add(download.source.owner()));
      long startBytes = sumReceivedBytes(owners);
      rateCheck =
          context.schedule(
              RATE_INTERVAL_MILLIS,
              () -> {
                Peer fasterOwner = findFasterOwner();
                if (fasterOwner == null
                    && sumReceivedBytes(owners) - startBytes >= MIN_INTERVAL_BYTES) {
                  scheduleRateCheck();
                  return;
                }
                markLagging();
                addRemainingOwners();
                if (fasterOwner != null) {
                  sourcesByKey
                      .computeIfAbsent(key, unused -> new ArrayDeque<>())
                      .addFirst(new Source(fasterOwner, source.entry()));
                }
                startDownloads();
              });
    }

    /** Returns an idle owner that would take under half of this download's age, or null. */
    private @Nullable Peer findFasterOwner() {
      long ageMillis = context.getMonotonicMillis() - startMillis;
      for (Map.Entry<Peer, Sample> entry : latestSamplesByOwner.entrySet()) {
        Peer owner = entry.getKey();
        if (2 * entry.getValue().predictMillis(source.getByteCount()) < ageMillis
            && !Iterables.any(
                downloadsByKey.values(), other -> other.source.owner().equals(owner))) {
          return owner;
        }
      }
      return null;
    }

    private void sendProbe() {
      probe =
          readRecord(
              /* omitsValue= */ true,
              Math.max(PROBE_TIMEOUT_MILLIS, 3 * context.getSlowRoundTripMillis()),
              reply -> {
                if (reply == null) {
                  finish(null);
                } else {
                  probe = context.schedule(PROBE_INTERVAL_MILLIS, this::sendProbe);
                }
              });
    }

    private Timer readRecord(
        boolean omitsValue, long timeoutMillis, Consumer<@Nullable Message> callback) {
      ReadRequest.Builder request =
          ReadRequest.newBuilder()
              .setOmitValues(omitsValue)
              .addEntries(
                  ReadRequest.Entry.newBuilder()
                      .setKey(key)
                      .setEpoch(source.entry().getVoter().getEpoch())
                      .setRecordTimestamp(
                          downloadsNamedVersions ? source.entry().getRecord().getTimestamp() : 0));
      return context
          .requester()
          .call(
              source.owner(),
              Message.newBuilder().setReadRequest(request),
              timeoutMillis,
              callback);
    }

    private void finish(@Nullable Message reply) {
      close();
      latestSamplesByOwner.remove(source.owner());
      List<ReadReply.Entry> entries =
          reply == null ? ImmutableList.of() : reply.getReadReply().getEntriesList();
      for (ReadReply.Entry entry : entries) {
        Record record = entry.getRecord();
        if (record.getKey().equals(key) && record.getVersion() > getRecord(key).getVersion()) {
          recordsByKey.put(key, record);
          latestSamplesByOwner.put(
              source.owner(),
              new Sample(source.getByteCount(), context.getMonotonicMillis() - startMillis));
        }
      }
      for (Download other : new ArrayList<>(downloadsByKey.get(key))) {
        if (other.source.getVersion() <= getRecord(key).getVersion()) {
          other.close();
        }
      }
      startDownloads();
      onProgress.run();
    }
  }
}
