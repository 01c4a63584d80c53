package org.quorate.testkit.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import org.quorate.api.Invite;
import org.quorate.api.Outcome;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.testkit.cluster.NodeLauncher;
import org.quorate.testkit.cluster.Signals;

/** The load through {@code quorate} processes, which are killed or frozen inside their commit. */
final class CommandLineClient {
  private static final long CLIENT_NUMBER = JavaClients.CLIENT_COUNT + 1;
  private static final long LOCK_POLL_MILLIS = 20;
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final RunLog log;
  private final Bank bank;
  private final SettlementWatcher watcher;
  private final DatagramRelay relay;
  private final Invite invite;
  private final Duration maxFreezeDuration;
  private int transferCount;

  CommandLineClient(
      RunLog log,
      Bank bank,
      SettlementWatcher watcher,
      DatagramRelay relay,
      Invite invite,
      Duration maxFreezeDuration) {
    this.log = log;
    this.bank = bank;
    this.watcher = watcher;
    this.relay = relay;
    this.invite = JavaClients.issueWriterInvite(invite, "command-line");
    this.maxFreezeDuration = maxFreezeDuration;
  }

  /** Runs one {@code txn}, and then sometimes a retry, an {@code outcome} or a {@code get}. */
  void runTransfer(Random random) throws IOException {
    RunLog.sleepMillis(random.nextInt(1_000, 3_000));
    Transfer transfer =
        bank.createTransfer(JavaClients.createId(invite, random), Transfer.Style.GUARDED, random);
    Bank.Call call = bank.startCall(CLIENT_NUMBER, transfer);
    relay.interceptNextClient();
    Process process = startTransaction(transfer);
    boolean isIntercepted = blockAtReceiptLock(transfer, process);
    boolean isKilled = isIntercepted && transferCount++ % 2 == 0;
    if (isKilled) {
      process.destroyForcibly().onExit().join();
      log.addCount("clients.killed_processes", 1);
    } else if (isIntercepted) {
      Signals.sendSignal(process, "STOP");
      RunLog.sleepMillis(random.nextLong(2 * maxFreezeDuration.toMillis()));
      Signals.sendSignal(process, "CONT");
      log.addCount("clients.frozen_processes", 1);
    }
    relay.endInterception();
    bank.finishCall(call, isKilled ? null : readResult(transfer.id, process));
    switch (random.nextInt(4)) {
      case 0 -> {
        Bank.Call retry = bank.startCall(CLIENT_NUMBER, transfer);
        bank.finishCall(retry, readResult(transfer.id, startTransaction(transfer)));
      }
      case 1 -> bank.resolveOutcome(CLIENT_NUMBER, transfer, this::resolveOutcome);
      case 2 -> bank.readSnapshot(CLIENT_NUMBER, transfer, this::readSnapshot);
      default -> {}
    }
    if (!transfer.isReportedCommitted()) {
      watcher.watchTransfer(transfer);
    }
  }

  /** Blocks {@code process} once a quorum has locked its receipt. Returns false if it exits. */
  private boolean blockAtReceiptLock(Transfer transfer, Process process) {
    while (process.isAlive()) {
      if (transfer.hasLockedReceipt()) {
        relay.blockInterceptedClient();
        return process.isAlive();
      }
      watcher.observeReceiptLock(transfer, "command_line");
      RunLog.sleepMillis(LOCK_POLL_MILLIS);
    }
    return false;
  }

  private Process startTransaction(Transfer transfer) throws IOException {
    Map<String, Object> input =
        Map.of(
            "add",
            Map.of(
                transfer.sourceKey, Map.of("delta", -transfer.amount, "min", 0),
                transfer.targetKey, Map.of("delta", transfer.amount, "min", 0)),
            "append",
            Map.of(transfer.getLedgerKey(), transfer.getLedgerEntry()),
            "put",
            Map.of(transfer.getMarkerKey(), transfer.getMarkerValue()));
    Process process = startCommand("txn", List.of("--id=" + transfer.id));
    MAPPER.writeValue(process.getOutputStream(), input);
    return process;
  }

  private TransactionResult readResult(TransactionId id, Process process) {
    JsonNode output = readOutput(process);
    String outcome = output.path("outcome").asText();
    if (process.exitValue() == 0 && outcome.equals("committed")) {
      return new TransactionResult.Committed(id);
    }
    if (process.exitValue() == 3 && outcome.equals("refused")) {
      String reason = output.path("reason").asText().toUpperCase(Locale.ROOT);
      return new TransactionResult.Refused(id, RefusalReason.valueOf(reason), "");
    }
    if (process.exitValue() != 4 || !outcome.equals("unknown")) {
      log.addViolation(
          "txn --id=" + id + " exited with " + process.exitValue() + " and printed " + output);
    }
    return new TransactionResult.Unknown(id);
  }

  private Outcome resolveOutcome(TransactionId id) {
    JsonNode output = readOutput(startCommand("outcome", List.of(id.toString())));
    return Outcome.valueOf(output.path("outcome").asText().toUpperCase(Locale.ROOT));
  }

  private Map<String, VersionedValue> readSnapshot(List<String> keys) {
    Process process = startCommand("get", keys);
    JsonNode output = readOutput(process);
    if (process.exitValue() > 1) {
      log.addViolation("get exited with " + process.exitValue());
    }
    Map<String, VersionedValue> records = new HashMap<>();
    for (JsonNode record : output.path("records")) {
      String value = record.path("value").textValue();
      records.put(
          record.path("key").asText(),
          new VersionedValue(
              record.path("version").asLong(), value == null ? null : value.getBytes(UTF_8)));
    }
    return records;
  }

  private Process startCommand(String subcommand, List<String> arguments) {
    List<String> command = Lists.newArrayList(subcommand, "--json", "--timeout=8s");
    command.addAll(arguments);
    ProcessBuilder builder = NodeLauncher.DEFAULT.createCommand(command);
    builder.environment().put("QUORATE_INVITE", invite.encode());
    log.addCount("clients.commands." + subcommand, 1);
    try {
      return builder.redirectError(ProcessBuilder.Redirect.DISCARD).start();
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot start quorate " + subcommand, exception);
    }
  }

  private static JsonNode readOutput(Process process) {
    try {
      byte[] output = process.getInputStream().readAllBytes();
      process.onExit().join();
      return MAPPER.readTree(output);
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot read the output of process " + process.pid(), exception);
    }
  }
}
