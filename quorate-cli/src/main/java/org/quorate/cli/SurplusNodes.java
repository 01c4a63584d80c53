package org.quorate.cli;

import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.quorate.node.NodeConfig;
import org.quorate.node.QuorateNode;
import org.quorate.node.storage.DataDirectory;
import org.quorate.testkit.cluster.ClusterLayout;
import org.quorate.testkit.cluster.LocalCluster;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The nodes of a cluster's directory beyond the requested count. They may hold the majority of a
 * shard, so they run once more, in this process, until they have left the network.
 */
final class SurplusNodes {
  private static final Logger LOGGER = LoggerFactory.getLogger(SurplusNodes.class);

  private SurplusNodes() {}

  /** Deletes the directories of the surplus nodes once none of them holds a shard. */
  static void retireNodes(LocalCluster cluster, Duration timeout) throws IOException {
    ClusterLayout layout = cluster.getLayout();
    int[] indexes =
        IntStream.range(layout.nodeCount(), ClusterLayout.MAX_NODE_COUNT)
            .filter(index -> Files.isDirectory(layout.getNodeDirectory(index)))
            .toArray();
    if (indexes.length == 0) {
      return;
    }
    LOGGER.info("Retiring {} nodes that an earlier run left in the directory", indexes.length);
    try (Closer closer = Closer.create()) {
      List<QuorateNode> nodes = new ArrayList<>();
      for (int index : indexes) {
        if (DataDirectory.isRetired(layout.getNodeDirectory(index))) {
          continue;
        }
        QuorateNode node =
            QuorateNode.start(
                NodeConfig.newBuilder()
                    .setDataDirectory(layout.getNodeDirectory(index))
                    .setListenAddress(
                        new InetSocketAddress(
                            layout.hosts().getAddress(index), layout.basePort() + index))
                    .setInvite(cluster.getInvite())
                    .build());
        closer.register(node::close);
        nodes.add(node);
      }
      waitUntilLeft(nodes, timeout);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while nodes were leaving");
    }
    for (int index : indexes) {
      Path directory = layout.getNodeDirectory(index);
      Path archive = DataDirectory.getArchivePath(directory);
      if (Files.exists(archive)) {
        LOGGER.warn("Keeping {}, because records are set aside in {}", directory, archive);
      } else {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
  }

  private static void waitUntilLeft(List<QuorateNode> nodes, Duration timeout)
      throws IOException, InterruptedException {
    // All start to leave at once, so that none is chosen to replace another. The lower node count
    // is the consent to fewer owners.
    for (QuorateNode node : nodes) {
      node.leave(Duration.ZERO, /* allowsLowerFaultTolerance= */ true);
    }
    for (QuorateNode node : nodes) {
      if (!node.leave(timeout)) {
        throw new IOException(
            "node %s still holds shards after %s s; its directory is kept"
                .formatted(node.getAddress(), timeout.toSeconds()));
      }
    }
  }
}
