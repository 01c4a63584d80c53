package org.quorate.protocol.bulk;

import com.google.common.collect.ImmutableList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Credentials;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.transaction.ClientSession;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Revocation;
import org.quorate.protocol.wire.RevocationReply;
import org.quorate.protocol.wire.RevocationRequest;

/** Merges the revocations of a majority of one shard's owners, for an export. */
public final class RevocationFetch {
  private final ClientSession session;
  private final long timeoutMillis;
  private final Consumer<Optional<List<Revocation>>> callback;
  private final Set<Revocation> revocations = new LinkedHashSet<>();

  /** The owners that have yet to send their last page, for a majority. */
  private int missingOwnerCount;

  /** The owners that have neither sent their last page nor failed. */
  private int pendingOwnerCount;

  /** Creates a fetch whose result is empty if too many owners are silent for the timeout. */
  public RevocationFetch(
      ClientSession session, long timeoutMillis, Consumer<Optional<List<Revocation>>> callback) {
    this.session = session;
    this.timeoutMillis = timeoutMillis;
    this.callback = callback;
  }

  /** Starts to ask the owners of {@code position}. */
  public void start(long position) {
    session.refreshRoute(
        position,
        timeoutMillis,
        route -> {
          if (route == null) {
            callback.accept(Optional.empty());
            return;
          }
          pendingOwnerCount = route.owners().size();
          missingOwnerCount = Shards.getQuorumSize(pendingOwnerCount);
          route.owners().forEach(owner -> requestPage(owner, 0));
        });
  }

  /** The digest of an empty bucket is 0, so the owner sends every other one. */
  private void requestPage(Peer owner, int firstBucket) {
    RevocationRequest.Builder request =
        RevocationRequest.newBuilder()
            .setFirstBucket(firstBucket)
            .addAllBucketDigests(
                Collections.nCopies(Credentials.REVOCATION_BUCKET_COUNT - firstBucket, 0));
    session
        .getRequester()
        .call(
            owner,
            Message.newBuilder().setRevocationRequest(request),
            timeoutMillis,
            reply -> handlePage(owner, firstBucket, reply));
  }

  private void handlePage(Peer owner, int firstBucket, @Nullable Message reply) {
    if (missingOwnerCount == 0 || pendingOwnerCount < missingOwnerCount) {
      return;
    }
    if (reply == null || reply.getRevocationReply().getNextBucket() <= firstBucket) {
      if (--pendingOwnerCount < missingOwnerCount) {
        callback.accept(Optional.empty());
      }
      return;
    }
    RevocationReply page = reply.getRevocationReply();
    revocations.addAll(page.getRevocationsList());
    if (page.getNextBucket() < Credentials.REVOCATION_BUCKET_COUNT) {
      requestPage(owner, page.getNextBucket());
      return;
    }
    pendingOwnerCount--;
    if (--missingOwnerCount == 0) {
      callback.accept(Optional.of(ImmutableList.copyOf(revocations)));
    }
  }
}
