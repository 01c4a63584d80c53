package org.quorate.cli;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import org.quorate.api.Invite;
import org.quorate.api.Limits;
import org.quorate.api.Permission;
import org.quorate.api.RecordPage;
import org.quorate.api.VersionedValue;
import org.quorate.client.ClientInstrumentation;
import org.quorate.client.CredentialIssuer;
import org.quorate.client.QuorateClient;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.Network;
import org.quorate.testkit.bench.InjectedConditions;
import org.quorate.testkit.profile.LinkSampler;
import org.quorate.testkit.profile.NetworkProfile;
import org.quorate.transport.EventLoop;
import org.quorate.transport.TransportCounters;
import org.quorate.transport.UdpEndpoint;

/**
 * Times the listing of one partition by new members, under the delays of the profile standard. Its
 * nodes need {@code --network-profile standard}. Arguments: a full invite's file, the number of
 * items, and the number of members.
 */
public final class ListingBenchmark extends ClientInstrumentation {
  private static final int VALUE_BYTES = 300;

  private Supplier<Map<String, Long>> counts = Map::of;

  private ListingBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    Invite invite = Invite.parse(Files.readString(Path.of(arguments[0])));
    String partition = "item/" + arguments[1] + "/~/";
    Map<String, VersionedValue> items = new HashMap<>();
    Random random = new Random(1);
    for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
      byte[] value = new byte[VALUE_BYTES];
      random.nextBytes(value);
      items.put(partition + Long.toHexString(random.nextLong()), new VersionedValue(0, value));
    }
    try (QuorateClient client = QuorateClient.connect(invite)) {
      if (!client.getRecord(items.keySet().iterator().next()).isPresent()) {
        client.importRecords(items.entrySet().iterator(), progress -> {});
      }
    }
    items.replaceAll((key, item) -> new VersionedValue(1, item.getBytes()));
    for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
      Invite member =
          new CredentialIssuer(invite)
              .createMemberInvite(
                  "member-" + index, List.of(Permission.parse("read:item/*")), null);
      new ListingBenchmark().measureListing(member, partition, items);
    }
  }

  @Override
  protected Network wrapEndpoint(UdpEndpoint endpoint, EventLoop loop, Counters counters) {
    endpoint.setNetworkConditions(
        InjectedConditions.createPermanent(
            new LinkSampler(NetworkProfile.parse("standard"), /* seed= */ 1)));
    counts = () -> loop.submit(() -> Map.copyOf(counters.getCounts())).join();
    return endpoint;
  }

  private void measureListing(Invite member, String partition, Map<String, VersionedValue> expected)
      throws IOException {
    long startNanos = System.nanoTime();
    try (QuorateClient client = connectClient(member)) {
      ImmutableMap.Builder<String, VersionedValue> records = ImmutableMap.builder();
      String cursor = null;
      int pageCount = 0;
      do {
        RecordPage page = client.listRecords(partition, Limits.MAX_PAGE_RECORD_COUNT, cursor);
        records.putAll(page.records());
        cursor = page.cursor();
        pageCount++;
      } while (cursor != null);
      long millis = (System.nanoTime() - startNanos) / 1_000_000;
      checkState(records.buildOrThrow().equals(expected), "the listing has other records");
      Map<String, Long> totals = counts.get();
      System.out.printf(
          "%s items, %s pages: %s ms, %s bytes received, %s sent%n",
          expected.size(),
          pageCount,
          millis,
          totals.get(TransportCounters.BYTES_RECEIVED),
          totals.get(TransportCounters.BYTES_SENT));
    }
  }
}
