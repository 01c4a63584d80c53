package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Invite;
import org.quorate.client.ClientOptions;
import org.quorate.client.QuorateClient;
import org.quorate.gateway.AccessToken;
import org.quorate.gateway.Gateway;
import org.quorate.gateway.GatewayConfig;
import org.quorate.node.NodeConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "gateway",
    description = "Serve the HTTP API, the status page and metrics until SIGINT or SIGTERM.",
    footer = {
      "%nPrints its URL once it is listening. An address other than loopback needs a token.",
      "%nExample:",
      "  quorate gateway --invite network/invite --listen 127.0.0.1:8080",
      "  curl 'http://127.0.0.1:8080/v1/snapshot?key=calendar/drill'"
    })
final class GatewayCommand implements Callable<Integer> {
  private static final Logger LOGGER = LoggerFactory.getLogger(GatewayCommand.class);

  /** Covers a request whose own timeout is the longest one allowed. */
  private static final Duration EXIT_MARGIN = Duration.ofSeconds(70);

  private static final String TOKEN_VARIABLE = "QUORATE_GATEWAY_TOKEN";

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:8080",
      description = "TCP address to bind. Default: ${DEFAULT-VALUE}.")
  private String listenAddress;

  @Mixin private InviteOption inviteOption;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "File with the token that callers send. Default: " + TOKEN_VARIABLE + ".")
  private @Nullable Path tokenFile;

  @Option(
      names = "--allow-host",
      paramLabel = "NAME",
      description = "A DNS name by which callers reach the gateway. Repeatable.")
  private Set<String> allowedHosts = new HashSet<>();

  @Option(
      names = "--allow-origin",
      paramLabel = "ORIGIN",
      description =
          "A web app, such as https://app.example.org, that may call with invites. Repeatable.")
  private Set<String> allowedOrigins = new HashSet<>();

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "20s",
      description = "How long a request waits for the network. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Option(
      names = "--client-timeout",
      paramLabel = "DURATION",
      defaultValue = "30s",
      description = "How long a caller may take to send or receive. Default: ${DEFAULT-VALUE}.")
  private Duration clientTimeout;

  @Option(
      names = "--max-requests",
      paramLabel = "N",
      defaultValue = "256",
      description = "API requests in flight. Default: ${DEFAULT-VALUE}.")
  private int maxRequestCount;

  @Option(
      names = "--max-watches",
      paramLabel = "N",
      defaultValue = "10000",
      description = "Open watches, of up to 2 file descriptors each. Default: ${DEFAULT-VALUE}.")
  private int maxWatchCount;

  @Option(
      names = "--no-staged-commits",
      description = "Commit half a round trip later, and lock fewer records if a shard is lost.")
  private boolean disablesStagedCommits;

  @Mixin private LogOption logOption;
  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    logOption.applyFormat();
    GatewayConfig config =
        new GatewayConfig(
            NodeConfig.resolveAddress("listen", listenAddress),
            findToken(),
            allowedHosts,
            allowedOrigins,
            maxRequestCount,
            maxWatchCount,
            clientTimeout);
    Invite invite = inviteOption.getInvite();
    try (QuorateClient client =
            QuorateClient.connect(
                invite,
                ClientOptions.DEFAULT
                    .withTimeout(timeout)
                    .withStagedCommits(!disablesStagedCommits));
        Gateway gateway = new Gateway(client, config)) {
      CompletableFuture<String> stopSignal =
          StopSignal.installHandlers(timeout.plus(clientTimeout).plus(EXIT_MARGIN));
      LOGGER.info("Serving network {} at {}", invite.getNetworkId(), gateway.getUri());
      spec.commandLine().getOut().println(gateway.getUri());
      String signalName = stopSignal.join();
      ExitMessage.printMessage(() -> LOGGER.info("Stopping on {}", signalName));
    }
    return ExitCodes.SUCCESS;
  }

  private @Nullable AccessToken findToken() {
    if (tokenFile == null) {
      String text = System.getenv(TOKEN_VARIABLE);
      return text == null ? null : new AccessToken(text);
    }
    return new AccessToken(SecretFiles.readText("token", tokenFile, 2 * AccessToken.MAX_LENGTH));
  }
}
