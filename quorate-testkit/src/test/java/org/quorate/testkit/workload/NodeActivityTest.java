package org.quorate.testkit.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.PeerInfo;
import org.quorate.protocol.wire.StatusReply;

/** The measurement starts at second 100. */
class NodeActivityTest {
  private final NodeActivity activity = new NodeActivity(100_000_000);

  @Test
  void addsUpTheProcessesOfARestartedNode() {
    addStatus(1, 100, 100, 500);
    addStatus(1, 110, 110, 540);
    addStatus(1, 150, 5, 7);

    assertThat(countSyncs()).isEqualTo(47);
    assertThat(activity.listNodeWaits())
        .containsExactly(new NodeActivity.NodeWaits("127.0.0.1:1", Map.of("sync", 3.0)));
  }

  @Test
  void ignoresAReorderedStatus() {
    addStatus(1, 100, 100, 500);
    addStatus(1, 111, 111, 540);
    addStatus(1, 112, 110, 530);

    assertThat(countSyncs()).isEqualTo(40);
  }

  @Test
  void countsOnlyANewNodeFromItsStart() {
    addStatus(1, 120, 120, 500);
    addStatus(2, 120, 10, 9);

    assertThat(countSyncs()).isEqualTo(9);
  }

  private long countSyncs() {
    Measurements totals = new Measurements();
    activity.addTotals(totals);
    assertThat(NodeActivity.decodeWaits(totals, "sync").getCountsByMillis())
        .containsEntry(4, totals.getCount("node.syncs"));
    return totals.getCount("node.syncs");
  }

  private void addStatus(int port, int second, int uptimeSeconds, long syncCount) {
    Peer peer =
        new Peer(
            ByteString.copyFromUtf8(Integer.toString(port).repeat(32)),
            new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    activity.addStatus(
        StatusReply.newBuilder()
            .setNode(PeerInfo.newBuilder().setPeer(peer.encode()))
            .setUptimeMillis(uptimeSeconds * 1_000L)
            .putCounters("syncs", syncCount)
            .putDurations(
                "sync",
                StatusReply.Durations.newBuilder()
                    .addAllCounts(List.of(0L, 0L, syncCount))
                    .setSumMillis(3 * syncCount)
                    .build())
            .build(),
        second * 1_000_000L);
  }
}
