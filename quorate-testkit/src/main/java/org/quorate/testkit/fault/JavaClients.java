package org.quorate.testkit.fault;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.quorate.api.Invite;
import org.quorate.api.Permission;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;
import org.quorate.client.CredentialIssuer;
import org.quorate.client.QuorateClient;
import org.quorate.protocol.IdScope;
import org.quorate.protocol.Keys;
import org.quorate.protocol.TransactionIdTag;
import org.quorate.protocol.transaction.TransactionBody;
import org.quorate.protocol.wire.Vote;
import org.quorate.protocol.wire.Voter;

/** The load through the public Java client. */
final class JavaClients implements AutoCloseable {
  static final int CLIENT_COUNT = 10;

  /** Only the clients of one member can retry each other's IDs. */
  private static final int CLIENTS_PER_MEMBER = 4;

  /**
   * The clients from this index on may not write accounts and ledgers, so nodes commit for them.
   */
  private static final int FIRST_RESTRICTED_INDEX = 8;

  private static final List<Permission> RESTRICTED_PERMISSIONS =
      Stream.of("read:*", "debit,credit:account/*", "append:ledger/*", "write:marker/*")
          .map(Permission::parse)
          .toList();

  private static final List<Transfer.Style> COMMON_STYLES =
      List.of(Transfer.Style.GUARDED, Transfer.Style.CHECKED, Transfer.Style.MIXED);

  /** The short timeouts expire inside a commit, which gives unknown results without any fault. */
  private static final List<Integer> TIMEOUT_MILLIS =
      List.of(20, 60, 1_000, 3_000, 3_000, 3_000, 8_000, 8_000);

  private final RunLog log;
  private final Bank bank;
  private final SettlementWatcher watcher;
  private final Invite orphanInvite;
  private final List<QuorateClient> clients = new ArrayList<>();

  JavaClients(RunLog log, Bank bank, SettlementWatcher watcher, Invite invite) throws IOException {
    this.log = log;
    this.bank = bank;
    this.watcher = watcher;
    orphanInvite = issueWriterInvite(invite, "orphans");
    for (int index = 0; index < CLIENT_COUNT; index++) {
      String subject = "member-" + index / CLIENTS_PER_MEMBER;
      clients.add(
          QuorateClient.connect(
              index < FIRST_RESTRICTED_INDEX
                  ? issueWriterInvite(invite, subject)
                  : new CredentialIssuer(invite)
                      .createMemberInvite(subject, RESTRICTED_PERMISSIONS, null)));
    }
  }

  /** Runs one transfer on client {@code clientIndex}, sometimes with retries on other clients. */
  void runTransfer(int clientIndex, Random random) {
    RunLog.sleepMillis(random.nextInt(200));
    boolean isConcurrent = random.nextInt(10) == 0;
    QuorateClient creator = clients.get(clientIndex);
    TransactionId id =
        isConcurrent && random.nextBoolean()
            ? creator.createPortableTransactionId()
            : creator.createTransactionId();
    // One transfer in 16 conflicts with all others.
    Transfer.Style style =
        random.nextInt(16) == 0
            ? Transfer.Style.READS_ALL
            : COMMON_STYLES.get(random.nextInt(COMMON_STYLES.size()));
    Transfer transfer =
        bank.createTransfer(
            id, clientIndex < FIRST_RESTRICTED_INDEX ? style : Transfer.Style.GUARDED, random);
    Runnable firstCall = prepareCall(clientIndex, transfer, random);
    if (isConcurrent) {
      Runnable secondCall =
          prepareCall(drawClientOfSameMember(clientIndex, random), transfer, random);
      CompletableFuture<Void> second =
          CompletableFuture.runAsync(secondCall, task -> new Thread(task).start());
      firstCall.run();
      second.join();
    } else {
      firstCall.run();
    }
    int otherIndex = drawClientOfSameMember(clientIndex, random);
    QuorateClient other = selectTimeout(otherIndex, random);
    switch (random.nextInt(transfer.hasOutcome() ? 20 : 4)) {
      case 0 -> runCall(otherIndex, other, transfer);
      case 1 -> bank.resolveOutcome(otherIndex + 1L, transfer, other::resolveOutcome);
      default -> {}
    }
    if (!transfer.isReportedCommitted()) {
      watcher.watchTransfer(transfer);
    }
    if (random.nextBoolean()) {
      bank.readSnapshot(otherIndex + 1L, transfer, other::getSnapshot);
    }
  }

  /**
   * Runs a coordinator that dies once a quorum has granted it the lock of its receipt, in a commit
   * or in the first read of a function.
   */
  void runOrphan(Random random) throws IOException {
    RunLog.sleepMillis(random.nextInt(3_000));
    Transfer.Style style = random.nextInt(3) == 0 ? Transfer.Style.MIXED : Transfer.Style.GUARDED;
    Transfer transfer = bank.createTransfer(createId(orphanInvite, random), style, random);
    TransactionBody body =
        style == Transfer.Style.GUARDED
            ? transaction -> transaction.commit(transfer.createGuardedRequest())
            : transaction -> transaction.read(List.of(transfer.sourceKey), records -> {}, () -> {});
    runObservedCall(
        transfer,
        body,
        /* diesAtLock= */ true,
        style == Transfer.Style.GUARDED ? "orphaned_commits" : "orphaned_reads");
  }

  /** Runs a coordinator that declines after a read, and dies as soon as its call has returned. */
  void runDecline(Random random) throws IOException {
    RunLog.sleepMillis(random.nextInt(3_000));
    Transfer transfer =
        bank.createTransfer(createId(orphanInvite, random), Transfer.Style.MIXED, random);
    runObservedCall(
        transfer,
        transaction ->
            transaction.read(
                List.of(transfer.sourceKey), records -> transaction.cancel(), () -> {}),
        /* diesAtLock= */ false,
        "declines");
  }

  /** The votes show a receipt lock at a quorum even if it ends before any query. */
  private void runObservedCall(
      Transfer transfer, TransactionBody body, boolean diesAtLock, String clientKind)
      throws IOException {
    CompletableFuture<Optional<TransactionResult>> result = new CompletableFuture<>();
    Bank.Call call = bank.startCall(-1L - transfer.number, transfer);
    try (DirectSession orphan = new DirectSession(orphanInvite)) {
      SetMultimap<Long, Integer> votersByEpoch = HashMultimap.create();
      orphan.setInboundFilter(
          message -> {
            for (Vote vote : message.getVotes().getVotesList()) {
              Voter voter = vote.getVoter();
              if (vote.getKind() == Vote.Kind.GRANTED
                  && Keys.isReceiptKey(vote.getKey())
                  && votersByEpoch.put(voter.getEpoch(), voter.getIndex())
                  && votersByEpoch.get(voter.getEpoch()).size() > voter.getCount() / 2) {
                transfer.recordReceiptLock();
              }
            }
            if (diesAtLock && transfer.hasLockedReceipt()) {
              result.complete(Optional.empty());
            }
            return !result.isDone();
          });
      orphan
          .getLoop()
          .execute(
              () ->
                  orphan
                      .getSession()
                      .getCoordinator()
                      .runTransaction(
                          transfer.id,
                          3_000,
                          body,
                          returned -> result.complete(Optional.of(returned))));
      result.join();
    }
    bank.finishCall(call, result.join().orElse(null));
    if (transfer.hasLockedReceipt() && !transfer.isReportedCommitted()) {
      log.addCount("locked_receipts." + clientKind, 1);
    }
    if (!transfer.isReportedCommitted()) {
      watcher.watchTransfer(transfer);
    }
  }

  List<QuorateClient> getClients() {
    return clients;
  }

  /** Returns an ID for the holder of {@code invite} that no client knows to be unused. */
  static TransactionId createId(Invite invite, Random random) {
    TransactionIdTag tag =
        TransactionIdTag.createPortableTag(IdScope.fromInvite(invite).getName())
            .restrictTo(invite.getPrincipal())
            .withGenerationMark(IdScope.fromInvite(invite));
    return new TransactionId(tag.drawUuid(System.currentTimeMillis(), random));
  }

  /** Returns the invite of a member that reads and writes every key. */
  static Invite issueWriterInvite(Invite fullInvite, String subject) {
    return new CredentialIssuer(fullInvite)
        .createMemberInvite(subject, List.of(Permission.parse("read,write:*")), null);
  }

  @Override
  public void close() {
    clients.forEach(QuorateClient::close);
  }

  private static int drawClientOfSameMember(int clientIndex, Random random) {
    int firstIndex = clientIndex - clientIndex % CLIENTS_PER_MEMBER;
    return random.nextInt(firstIndex, Math.min(firstIndex + CLIENTS_PER_MEMBER, CLIENT_COUNT));
  }

  private Runnable prepareCall(int clientIndex, Transfer transfer, Random random) {
    QuorateClient client = selectTimeout(clientIndex, random);
    return () -> runCall(clientIndex, client, transfer);
  }

  private void runCall(int clientIndex, QuorateClient client, Transfer transfer) {
    bank.runTransfer(clientIndex + 1L, client, transfer);
    if (!transfer.isReportedCommitted()) {
      watcher.observeReceiptLock(transfer, transfer.hasOutcome() ? "java_refused" : "java");
    }
  }

  private QuorateClient selectTimeout(int clientIndex, Random random) {
    int timeoutMillis = TIMEOUT_MILLIS.get(random.nextInt(TIMEOUT_MILLIS.size()));
    return clients.get(clientIndex).withTimeout(Duration.ofMillis(timeoutMillis));
  }
}
