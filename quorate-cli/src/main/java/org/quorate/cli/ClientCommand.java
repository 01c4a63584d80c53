package org.quorate.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ForbiddenException;
import org.quorate.api.Invite;
import org.quorate.client.ClientOptions;
import org.quorate.client.QuorateClient;
import org.quorate.client.UnavailableException;
import org.quorate.gateway.json.JsonForms;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options, connection and output that the client commands share. */
abstract class ClientCommand implements Callable<Integer> {
  /** What a command does with its client. */
  interface ClientAction {
    /** Returns the exit code. */
    int run(QuorateClient client) throws IOException;
  }

  @Mixin InviteOption inviteOption;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "20s",
      description = "How long to wait for the network. Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  @Option(names = "--json", description = "Print one line of JSON.")
  private boolean json;

  @Option(
      names = "--state-directory",
      paramLabel = "DIR",
      description = "Cache routes here between invocations, which saves one round trip.")
  private @Nullable Path stateDirectory;

  @Option(
      names = "--local-address",
      paramLabel = "IP",
      description = "Send from this address of this machine. Default: any.")
  private @Nullable InetAddress localAddress;

  @Spec private CommandSpec spec;

  private long deadlineNanos;

  /** Runs {@code action} with a new client, and explains a network that never answered. */
  final int runWithClient(ClientAction action) throws IOException {
    ClientOptions options =
        ClientOptions.DEFAULT.withTimeout(timeout).withLocalAddress(localAddress);
    if (stateDirectory != null) {
      // Invocations may run concurrently, and a script keeps its own IDs with new-id.
      options = options.withStateDirectory(stateDirectory).withOutbox(false);
    }
    Invite invite = inviteOption.getInvite();
    try (QuorateClient client = QuorateClient.connect(invite, options)) {
      deadlineNanos = System.nanoTime() + timeout.toNanos();
      int exitCode;
      try {
        exitCode = action.run(client);
      } catch (ForbiddenException exception) {
        String detail = String.valueOf(exception.getMessage());
        if (json) {
          getOutput().println(JsonForms.formatError("forbidden", detail));
        }
        printError("forbidden: " + detail);
        return ExitCodes.REFUSED;
      } catch (UnavailableException exception) {
        printError("unavailable: " + exception.getMessage());
        exitCode = ExitCodes.ERROR;
      }
      if (!client.hasReachedNetwork()) {
        printError(
            "no node answered at %s: the nodes are down or unreachable, the invite is for another network, or the nodes use another wire format version"
                .formatted(String.join(", ", invite.getBootstrapAddresses())));
      }
      return exitCode;
    }
  }

  /** Returns the part of the timeout that the action has not used yet, but at least 1 ms. */
  final Duration getRemainingTimeout() {
    return Duration.ofMillis(Math.max((deadlineNanos - System.nanoTime()) / 1_000_000, 1));
  }

  /** Prints the result in the form that {@code --json} selects. */
  final void printResult(Supplier<String> jsonForm, Supplier<String> textForm) {
    spec.commandLine().getOut().println(json ? jsonForm.get() : textForm.get());
  }

  final void printInvite(Invite invite) {
    printResult(() -> JsonForms.formatFields(Map.of("invite", invite.encode())), invite::encode);
  }

  final PrintWriter getOutput() {
    return spec.commandLine().getOut();
  }

  final PrintWriter getErrors() {
    return spec.commandLine().getErr();
  }

  /** Returns whether a write to standard output has failed, as when its reader has exited. */
  final boolean isOutputClosed() {
    return spec.commandLine().getOut().checkError();
  }

  /** Prints {@code message} to standard error. */
  final void printError(String message) {
    spec.commandLine().getErr().println("quorate: " + message);
  }
}
