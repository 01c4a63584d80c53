package org.quorate.cli;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.api.CredentialException;
import org.quorate.api.ForbiddenException;
import org.quorate.api.Invite;
import org.quorate.client.ClientOptions;
import org.quorate.client.IncompatibleVersionException;
import org.quorate.client.QuorateClient;
import org.quorate.client.RecordClient;
import org.quorate.client.UnavailableException;
import org.quorate.gateway.http.HttpError;
import org.quorate.gateway.json.JsonForms;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options, connection and output that the client commands share. */
abstract class ClientCommand implements Callable<Integer> {
  /** What a command does with its client. */
  interface ClientAction<C extends RecordClient> {
    /** Returns the exit code. */
    int run(C client) throws IOException;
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
  private boolean hasReportedCause;

  /** Runs {@code action} with a new client, and explains a network that never answered. */
  final int runWithClient(ClientAction<QuorateClient> action) throws IOException {
    ClientOptions options = createOptions();
    Invite invite = inviteOption.getInvite();
    try (QuorateClient client = QuorateClient.connect(invite, options)) {
      int exitCode = runAction(client, action);
      if (!client.hasReachedNetwork() && !hasReportedCause) {
        printError(
            "no node answered at %s: the nodes are down or unreachable, UDP is blocked, the invite is for another network, or the nodes run release 0.1.0. Where UDP is blocked, read and write with --gateway URL"
                .formatted(String.join(", ", invite.getBootstrapAddresses())));
      }
      return exitCode;
    }
  }

  ClientOptions createOptions() {
    ClientOptions options =
        ClientOptions.DEFAULT.withTimeout(timeout).withLocalAddress(localAddress);
    // Invocations may run concurrently, and a script keeps its own IDs with new-id.
    return stateDirectory == null
        ? options
        : options.withStateDirectory(stateDirectory).withOutbox(false);
  }

  /** Starts the timeout, runs {@code action}, and reports the failures that any call can have. */
  final <C extends RecordClient> int runAction(C client, ClientAction<C> action)
      throws IOException {
    deadlineNanos = System.nanoTime() + timeout.toNanos();
    try {
      return action.run(client);
    } catch (ForbiddenException exception) {
      String detail = String.valueOf(exception.getMessage());
      reportCause(JsonForms.formatError("forbidden", detail), "forbidden: " + detail);
      return ExitCodes.REFUSED;
    } catch (IncompatibleVersionException exception) {
      reportCause(
          JsonForms.formatIncompatibility(exception),
          "incompatible version: " + exception.getMessage());
      return ExitCodes.INCOMPATIBLE_VERSION;
    } catch (CredentialException | CompletionException exception) {
      if (json && Throwables.getRootCause(exception) instanceof CredentialException rejection) {
        getOutput().println(HttpError.createUnauthorized(rejection).formatBody());
      }
      throw exception;
    } catch (UnavailableException exception) {
      printError("unavailable: " + exception.getMessage());
      return ExitCodes.ERROR;
    }
  }

  private void reportCause(String jsonForm, String message) {
    hasReportedCause = true;
    if (json) {
      getOutput().println(jsonForm);
    }
    printError(message);
  }

  /** Returns the part of the timeout that the action has not used yet, but at least 1 ms. */
  final Duration getRemainingTimeout() {
    return Duration.ofMillis(Math.max((deadlineNanos - System.nanoTime()) / 1_000_000, 1));
  }

  /** Prints the result in the form that {@code --json} selects. */
  final void printResult(Supplier<String> jsonForm, Supplier<String> textForm) {
    spec.commandLine().getOut().println(json ? jsonForm.get() : textForm.get());
  }

  final boolean printsJson() {
    return json;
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
