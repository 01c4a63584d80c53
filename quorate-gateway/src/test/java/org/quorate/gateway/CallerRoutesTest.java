package org.quorate.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.quorate.api.Invite;
import org.quorate.client.CredentialIssuer;
import org.quorate.node.QuorateNode;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.RouteUpdate;

/** Callers' clients that have each downloaded a map of 256 shards. */
@Isolated
@Timeout(120)
class CallerRoutesTest {
  private static final int SHARD_COUNT = 256;
  private static final int CALLER_COUNT = 200;

  @Test
  void callersNeedNoMoreHeapThanWatchReserves(@TempDir Path directory) throws Exception {
    try (QuorateNode node = TestGateway.startNode(directory);
        TestGateway gateway =
            new TestGateway(
                MessageFilter.connectClient(
                    node.getInvite(), message -> Optional.of(addRoutes(message))))) {
      gateway.client.locate("ready");
      connectCallers(gateway, node, 20);
      long initialBytes = measureHeapBytes();

      connectCallers(gateway, node, CALLER_COUNT);

      assertThat((measureHeapBytes() - initialBytes) / CALLER_COUNT)
          .isLessThan(WatchEndpoint.estimateCallerBytes(gateway.client));
    }
  }

  private static void connectCallers(TestGateway gateway, QuorateNode node, int callerCount)
      throws Exception {
    CredentialIssuer issuer = new CredentialIssuer(node.getInvite());
    for (int index = 0; index < callerCount; index++) {
      Invite invite = issuer.createMemberInvite("member-" + index, List.of(), null);
      assertThat(gateway.sendGet("/v1/time", "Authorization", "Bearer " + invite.encode()).status())
          .isEqualTo(200);
    }
  }

  private static long measureHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  /** Parses the result anew, so that it shares no object with that of another client. */
  private static Message addRoutes(Message message) {
    if (message.getRouteUpdate().getRoutesCount() == 0) {
      return message;
    }
    RouteUpdate.Builder update = message.getRouteUpdate().toBuilder();
    Route root = update.getRoutes(0);
    for (long shard = SHARD_COUNT; shard < 2 * SHARD_COUNT; shard++) {
      update.addRoutes(
          root.toBuilder()
              .setShard(shard)
              .setEpoch(root.getEpoch() + 8)
              .clearOwners()
              .addAllOwners(Collections.nCopies(Shards.OWNER_COUNT, root.getOwners(0))));
    }
    try {
      return Message.parseFrom(message.toBuilder().setRouteUpdate(update).build().toByteArray());
    } catch (InvalidProtocolBufferException exception) {
      throw new AssertionError(exception);
    }
  }
}
