package org.quorate.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.quorate.api.ExportSummary;
import org.quorate.client.QuorateClient;
import org.quorate.client.status.NetworkStatus;
import org.quorate.client.status.NodeStatus;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Shards;
import org.quorate.protocol.bulk.ExportOrigin;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReviveRequest;

/** Opens the shards that a restore or a revival created empty, once their records are loaded. */
final class ShardOpening {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private ShardOpening() {}

  /**
   * Throws {@link IllegalArgumentException} if a shard awaits an import and one of {@code exports}
   * does not name this network. The import of the right export would skip the keys that both have.
   */
  static void checkOrigin(QuorateClient client, List<ExportSummary> exports) {
    String networkId = client.getOperatorCalls().getInvite().getNetworkId();
    for (ExportSummary export : exports) {
      String exportedId = ExportOrigin.findNetworkId(export.network());
      checkArgument(
          networkId.equals(exportedId)
              || client.getOperatorCalls().getStatusOfAllNodes().findClosedConfigurations().stream()
                  .noneMatch(Configuration::getAwaitsImport),
          "nothing was imported: the export %s, but network %s has shards that await its own export; to load this one, pass --keep-closed, and then run 'quorate recover --invite FILE --open'",
          exportedId == null ? "names no network" : "is of network " + exportedId,
          networkId);
    }
  }

  /**
   * Returns once no shard awaits an import or the check of an adoption, and passes one line for
   * each to {@code output}.
   */
  static void openShards(QuorateClient client, Consumer<String> output) throws IOException {
    openShards(client, /* maxGeneration= */ Long.MAX_VALUE, ShardOpening::awaitsOpening, output);
  }

  /** Returns the highest generation of epochs in the network. Each revival starts a higher one. */
  static long findLatestGeneration(QuorateClient client) {
    return client.getOperatorCalls().getStatusOfAllNodes().listKnownRoutes().stream()
        .mapToLong(route -> Epochs.getGeneration(route.getEpoch()))
        .max()
        .orElse(0);
  }

  /**
   * Like the other overload, after an import that began in {@code maxGeneration}. A shard of a
   * later revival may lack the import's earlier batches, and stays closed. So does an adopted shard
   * whose copies have not been compared, because an import does not accept half applied commits.
   */
  static void openShards(QuorateClient client, long maxGeneration, Consumer<String> output)
      throws IOException {
    openShards(
        client,
        maxGeneration,
        configuration -> configuration.getAwaitsImport() && !configuration.getAwaitsAdoptionCheck(),
        output);
  }

  private static void openShards(
      QuorateClient client,
      long maxGeneration,
      Predicate<Configuration> isSelected,
      Consumer<String> output)
      throws IOException {
    long startNanos = System.nanoTime();
    Set<String> openedShards = new TreeSet<>();
    Set<Long> reportedShards = new HashSet<>();
    while (true) {
      NetworkStatus status = client.getOperatorCalls().getStatusOfAllNodes();
      List<Configuration> closed =
          status.findClosedConfigurations().stream().filter(isSelected).toList();
      status.nodes().stream()
          .flatMap(node -> node.getRoles().stream())
          .filter(role -> isSelected.test(role.getConfiguration()))
          .forEach(role -> reportedShards.add(role.getConfiguration().getRoute().getShard()));
      // The owners of a closed shard's successor may not have reported its configuration yet.
      boolean isConfirmed =
          status.findShardsWithoutQuorum().stream()
              .noneMatch(
                  shard ->
                      reportedShards.stream()
                          .anyMatch(reported -> Shards.containsShard(reported, shard)));
      if (closed.isEmpty() && isConfirmed && status.countReachableNodes() > 0) {
        openedShards.forEach(shard -> output.accept("opened shard " + shard));
        return;
      }
      if (status.countReachableNodes() == 0 || System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
        throw new IOException(
            "could not confirm that every shard is open; check 'quorate status', and run 'quorate recover --invite FILE --open'");
      }
      for (Configuration configuration : closed) {
        if (Epochs.getGeneration(configuration.getRoute().getEpoch()) > maxGeneration) {
          throw new IOException(
              "shard %s was revived during the import and may lack its records, so it stays closed; run the import again"
                  .formatted(TextForms.formatShard(configuration.getRoute().getShard())));
        }
        openedShards.add(TextForms.formatShard(configuration.getRoute().getShard()));
        requestOpening(client, status, configuration);
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  private static boolean awaitsOpening(Configuration configuration) {
    return configuration.getAwaitsImport() || configuration.getAwaitsAdoptionCheck();
  }

  private static void requestOpening(
      QuorateClient client, NetworkStatus status, Configuration configuration) {
    ReviveRequest.Builder request =
        ReviveRequest.newBuilder().setStep(ReviveRequest.Step.OPEN).setConfiguration(configuration);
    for (NodeStatus node : status.nodes()) {
      if (node.getRoles().stream()
          .anyMatch(role -> role.getConfiguration().equals(configuration))) {
        client
            .getOperatorCalls()
            .callNode(node.peer(), Message.newBuilder().setReviveRequest(request));
      }
    }
  }
}
