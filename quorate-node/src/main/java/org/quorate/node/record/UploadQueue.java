package org.quorate.node.record;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ValueOffer;

/**
 * Tells the youngest uploads to pause while older ones fill an owner's memory. Otherwise they would
 * evict each other's pieces, and none would finish. All owners use the same order.
 */
final class UploadQueue {
  private static final int MAX_UPLOAD_COUNT = 1_024;

  /** A live upload repeats its offer at least twice in this time. */
  private static final long MAX_SILENCE_MILLIS = 3_500;

  private static final class Upload {
    final Object account;
    final Message offer;
    final Runnable onResumed;
    long offerMillis;
    boolean isQueued;

    Upload(Peer sender, Message offer, Runnable onResumed) {
      this.account =
          sender.principal().isMember() ? sender.principal().subject() : sender.publicKey();
      this.offer = offer;
      this.onResumed = onResumed;
    }
  }

  private final Scheduler scheduler;
  private final int maxRunningBytes;
  private final Map<Long, Upload> uploadsByRequestId = new BoundedMap<>(MAX_UPLOAD_COUNT);

  UploadQueue(Scheduler scheduler, int maxRunningBytes) {
    this.scheduler = scheduler;
    this.maxRunningBytes = maxRunningBytes;
  }

  /** Adds or renews the upload of {@code offer}. If it is queued, {@code onResumed} runs later. */
  void addUpload(Peer sender, Message offer, Runnable onResumed) {
    Upload upload =
        uploadsByRequestId.computeIfAbsent(
            offer.getRequestId(), unused -> new Upload(sender, offer, onResumed));
    upload.offerMillis = scheduler.getMonotonicMillis();
    removeUploads(unused -> false);
  }

  boolean isQueued(long requestId) {
    Upload upload = uploadsByRequestId.get(requestId);
    return upload != null && upload.isQueued;
  }

  /** Removes the uploads that are silent or satisfy {@code isComplete}, and resumes others. */
  void removeUploads(Predicate<ValueOffer> isComplete) {
    long cutoffMillis = scheduler.getMonotonicMillis() - MAX_SILENCE_MILLIS;
    uploadsByRequestId
        .values()
        .removeIf(
            upload ->
                upload.offerMillis < cutoffMillis || isComplete.test(upload.offer.getValueOffer()));
    List<Upload> uploads = new ArrayList<>(uploadsByRequestId.values());
    uploads.sort(
        Comparator.comparingLong((Upload upload) -> upload.offer.getValueOffer().getPriority())
            .thenComparingLong(upload -> upload.offer.getRequestId()));
    Map<Object, Integer> bytesByAccount = new HashMap<>();
    long olderBytes = 0;
    for (Upload upload : uploads) {
      if (upload.isQueued && olderBytes < maxRunningBytes) {
        scheduler.schedule(0, upload.onResumed);
      }
      upload.isQueued = olderBytes >= maxRunningBytes;
      // No member can pause the others' uploads alone, whatever it offers.
      int remainingBytes = maxRunningBytes / 2 - bytesByAccount.getOrDefault(upload.account, 0);
      int byteCount =
          Ints.constrainToRange(upload.offer.getValueOffer().getByteCount(), 0, remainingBytes);
      bytesByAccount.merge(upload.account, byteCount, Integer::sum);
      olderBytes += byteCount;
    }
  }
}
