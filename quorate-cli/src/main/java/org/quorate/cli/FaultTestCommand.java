package org.quorate.cli;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Invite;
import org.quorate.client.RecordClient;
import org.quorate.client.http.FallbackClient;
import org.quorate.client.http.QuorateHttpClient;
import org.quorate.testkit.fault.FaultKind;
import org.quorate.testkit.fault.FaultTest;
import org.quorate.testkit.fault.FaultTestReport;
import org.quorate.testkit.fault.FaultTestSettings;
import org.quorate.testkit.fault.GatewayConnector;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "fault-test",
    description = "Check the promises on local node processes that fail under load.",
    footer = {
      "%nNeeds Linux with prlimit and taskset. One round takes 6 to 7 minutes.",
      "%nExample:",
      "  quorate fault-test --seed 7"
    })
final class FaultTestCommand implements Callable<Integer> {
  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Selects the faults and the transactions. Default: 1.")
  private long seed = 1;

  @Option(names = "--nodes", paramLabel = "N", description = "From 3 to 30. Default: 9.")
  private int nodeCount = 9;

  @Option(
      names = "--siblings",
      paramLabel = "N",
      description = "Further nodes in the process of the last node, up to 7. Default: 0.")
  private int siblingCount;

  @Option(
      names = "--rounds",
      paramLabel = "N",
      description = "How many times each fault is injected. Default: 1.")
  private int roundCount = 1;

  @Option(
      names = "--faults",
      paramLabel = "KIND",
      split = ",",
      description = "Any of ${COMPLETION-CANDIDATES}. Default: all.")
  private List<FaultKind> faults = List.of(FaultKind.values());

  @Option(
      names = "--fault-duration",
      paramLabel = "DURATION",
      description = "The longest time for which a fault is held. Default: 15s.")
  private Duration maxFaultDuration = Duration.ofSeconds(15);

  @Option(
      names = "--tmpfs",
      description = "Mount a small tmpfs for each node, and really fill it. Needs root.")
  private boolean usesTmpfs;

  @Option(
      names = "--data-directory",
      paramLabel = "DIR",
      description =
          "An empty directory that keeps the nodes' files and history.jsonl. Default: temporary.")
  private @Nullable Path dataDirectory;

  @Spec private CommandSpec spec;

  private static final class HttpConnector implements GatewayConnector {
    @Override
    public RecordClient connectHttp(Invite invite, URI gateway) throws IOException {
      return QuorateHttpClient.connect(List.of(gateway), invite.encode());
    }

    @Override
    public RecordClient connectFallback(Invite invite, URI gateway) throws IOException {
      return FallbackClient.connect(invite, List.of(gateway));
    }
  }

  @Override
  public Integer call() throws IOException {
    var settings =
        new FaultTestSettings(
            seed, nodeCount, siblingCount, roundCount, faults, maxFaultDuration, usesTmpfs);
    try (RunDirectory directory = new RunDirectory(dataDirectory)) {
      FaultTest test = new FaultTest(settings, directory.getPath(), new HttpConnector());
      directory.closeBeforeDeletion(test);
      FaultTestReport report = test.runTest();
      spec.commandLine().getOut().println(report);
      if (!report.isValid()) {
        return ExitCodes.ERROR;
      }
      directory.markSucceeded();
      return ExitCodes.SUCCESS;
    }
  }
}
