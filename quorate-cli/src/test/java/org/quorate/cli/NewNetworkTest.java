package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.api.Invite;
import org.quorate.client.ClientOptions;
import org.quorate.client.QuorateClient;
import org.quorate.client.UnavailableException;
import org.quorate.node.NodeConfig;
import org.quorate.node.QuorateNode;
import org.quorate.node.TestNodes;

class NewNetworkTest {
  @Test
  void readNamesMissingNodes(@TempDir Path directory) throws IOException {
    NodeConfig config = TestNodes.createConfig(directory).build();
    Invite invite = QuorateNode.createNetwork(config);

    try (QuorateNode unused = QuorateNode.start(config);
        QuorateClient client = QuorateClient.connect(invite, ClientOptions.DEFAULT)) {
      assertThatThrownBy(() -> client.getRecord("a"))
          .isInstanceOf(UnavailableException.class)
          .hasMessageContaining("only once it has three nodes");
    }
  }
}
