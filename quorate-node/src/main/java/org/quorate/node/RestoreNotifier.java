package org.quorate.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.quorate.api.Invite;
import org.quorate.node.storage.DataDirectory;
import org.quorate.node.storage.DataDirectory.TextFile;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RestoreNotice;
import org.quorate.transport.BootstrapAddresses;
import org.quorate.transport.UdpEndpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a {@link RestoreNotice} from the first node of a restored network to the addresses in the
 * invite that the restore has replaced.
 */
record RestoreNotifier(
    Scheduler scheduler,
    UdpEndpoint endpoint,
    BootstrapAddresses addresses,
    long generation,
    long restoreMillis) {
  private static final Logger LOGGER = LoggerFactory.getLogger(RestoreNotifier.class);

  /** A restarted owner waits several times as long before it resumes. */
  private static final long INTERVAL_MILLIS = 500;

  /** The addresses may belong to others by then. */
  private static final long MAX_AGE_MILLIS = TimeUnit.DAYS.toMillis(30);

  /** Records in {@code directory} that its network replaces that of {@code replaced} from now. */
  static void recordRestore(DataDirectory directory, Invite replaced) throws IOException {
    directory.writeText(
        TextFile.REPLACED_INVITE, System.currentTimeMillis() + " " + replaced.encode());
  }

  /** Starts the notices if {@code directory} has a recorded restore. They end with the runtime. */
  static void startNotices(
      DataDirectory directory, NodeRuntime runtime, NodeConfig config, long generation)
      throws IOException {
    String text = directory.readText(TextFile.REPLACED_INVITE);
    if (text == null) {
      return;
    }
    List<String> fields = Splitter.on(' ').limit(2).splitToList(text);
    Long restoreMillis = Longs.tryParse(fields.get(0));
    Invite replaced;
    try {
      checkArgument(restoreMillis != null && fields.size() == 2, "expected a time and an invite");
      replaced = Invite.parse(fields.get(1));
    } catch (IllegalArgumentException exception) {
      LOGGER.warn(
          "The file replaced-invite in {} is damaged, so the old nodes get no notice of the restore: {}",
          directory.getPath(),
          exception.getMessage());
      return;
    }
    BootstrapAddresses addresses = new BootstrapAddresses(replaced.getBootstrapAddresses());
    runtime
        .getLoop()
        .execute(
            () -> {
              UdpEndpoint endpoint = runtime.openClientEndpoint(config, replaced);
              endpoint.start((sender, message) -> {});
              new RestoreNotifier(runtime.getLoop(), endpoint, addresses, generation, restoreMillis)
                  .sendNotices();
            });
  }

  private void sendNotices() {
    long ageMillis = Math.max(System.currentTimeMillis() - restoreMillis, 0);
    if (ageMillis > MAX_AGE_MILLIS) {
      endpoint.close();
      return;
    }
    RestoreNotice.Builder notice =
        RestoreNotice.newBuilder().setGeneration(generation).setAgeMillis(ageMillis);
    for (Peer peer : addresses.getPeers()) {
      endpoint.send(peer, Message.newBuilder().setRestoreNotice(notice).build());
    }
    scheduler.schedule(INTERVAL_MILLIS, this::sendNotices);
  }
}
