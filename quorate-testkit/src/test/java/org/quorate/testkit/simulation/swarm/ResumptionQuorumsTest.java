package org.quorate.testkit.simulation.swarm;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.protocol.wire.Route;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;

class ResumptionQuorumsTest {
  @ParameterizedTest
  @CsvSource({"1,0,true", "1,1,true", "2,0,true", "1,2,false", "2,1,false", "3,0,false"})
  void requiresRestoredAndSilentOwnersToBeMinority(
      int restoredCount, int silentCount, boolean expected) {
    SimulatedCluster cluster = SimulatedCluster.startNodes(5, 1);
    List<SimulatedNode> nodes = cluster.getNodes();
    Route route = cluster.getShardMap().listRoutes().get(0);
    ResumptionQuorums quorums = new ResumptionQuorums();
    cluster.getNetwork().addObserver(quorums);
    cluster.runFor(Duration.ofSeconds(15));
    Set<ByteString> restoredKeys =
        Set.copyOf(
            Lists.transform(
                nodes.subList(0, restoredCount), node -> node.getHost().getPublicKey()));

    nodes.subList(nodes.size() - silentCount, nodes.size()).forEach(SimulatedNode::pause);
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(quorums.hasIntactMajority(nodes.get(0).getHost(), route, restoredKeys))
        .isEqualTo(expected);
  }
}
