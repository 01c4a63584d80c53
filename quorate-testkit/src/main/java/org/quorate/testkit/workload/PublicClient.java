package org.quorate.testkit.workload;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Permission;
import org.quorate.client.ClientInstrumentation;
import org.quorate.client.CredentialIssuer;
import org.quorate.client.QuorateClient;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.MessageHandler;
import org.quorate.protocol.runtime.Network;
import org.quorate.testkit.profile.AppProfile;
import org.quorate.transport.EventLoop;
import org.quorate.transport.UdpEndpoint;

/** A {@link QuorateClient} with default options, and so its own thread, on a profile's link. */
final class PublicClient extends ClientInstrumentation {
  /** The parts that belong to the client's own loop. */
  private record Device(
      EventLoop loop,
      ByteString publicKey,
      ClientLink link,
      AppProcess process,
      Counters counters) {}

  private final long id;
  private final ClientHost.Access access;
  private final AppProfile app;
  private final Random random;
  private final QuorateClient client;
  private final Watchers.@Nullable Watcher watcher;
  private @Nullable Device device;
  private volatile CallGrants grants = new CallGrants();

  PublicClient(
      long id,
      ClientHost.Access access,
      AppProfile app,
      List<Permission> permissions,
      long seed,
      Watchers.@Nullable Watcher watcher) {
    this.watcher = watcher;
    this.id = id;
    this.access = access;
    this.app = app;
    random = new Random(seed);
    try {
      client =
          connectClient(
              new CredentialIssuer(access.invites().get())
                  .createMemberInvite("bench-" + id, permissions, ClientHost.CREDENTIAL_LIFETIME));
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot connect a client; each one needs three open files", exception);
    }
    if (watcher != null) {
      watcher.setSlowLink(hasSlowLink());
      client.watch(watcher.getKeys(), watcher::recordSnapshot);
    }
  }

  @Override
  protected Network wrapEndpoint(UdpEndpoint endpoint, EventLoop loop, Counters counters) {
    endpoint.setNetworkConditions(access.conditions());
    ClientLink link = new ClientLink(loop, random);
    link.applyProfile(app);
    AppProcess process =
        new AppProcess(loop, link.wrapNetwork(endpoint), /* clockErrorMillis= */ 0);
    device = new Device(loop, endpoint.getLocalPeer().publicKey(), link, process, counters);
    return process;
  }

  @Override
  protected MessageHandler wrapHandler(MessageHandler handler) {
    AppProcess process = getDevice().process();
    return (sender, message) ->
        getDevice()
            .link()
            .passMessage(
                () -> {
                  process.observeMessage(sender, message);
                  if (!process.isSuspended()) {
                    handler.handleMessage(sender, message);
                  }
                });
  }

  /** Returns the client for a new call. */
  QuorateClient startCall(BookingTimer timer) {
    getDevice()
        .loop()
        .execute(
            () -> {
              grants = new CallGrants();
              getDevice().process().startCall(grants);
              getDevice().process().setTimer(timer);
            });
    return client;
  }

  /** Returns those of the current call. */
  CallGrants getGrants() {
    return grants;
  }

  /** Returns the number that names this client in the history. */
  long getId() {
    return id;
  }

  ByteString getPublicKey() {
    return getDevice().publicKey();
  }

  boolean hasSlowLink() {
    return getDevice().link().isSlow();
  }

  /** Drops all further traffic. */
  CompletableFuture<Void> suspend() {
    recordWatchEnd();
    return CompletableFuture.runAsync(getDevice().process()::suspend, getDevice().loop());
  }

  CompletableFuture<Map<String, Long>> fetchCounts() {
    return getDevice().loop().submit(getDevice().counters()::getCounts);
  }

  void close() {
    recordWatchEnd();
    client.close();
  }

  private void recordWatchEnd() {
    if (watcher != null) {
      watcher.recordEnd();
    }
  }

  private Device getDevice() {
    return requireNonNull(device);
  }
}
