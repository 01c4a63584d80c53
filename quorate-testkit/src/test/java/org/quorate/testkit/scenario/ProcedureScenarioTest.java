package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Outcome;
import org.quorate.api.ProcedureCall;
import org.quorate.api.RefusalKind;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.procedure.ProcedureRegistry;
import org.quorate.protocol.Keys;
import org.quorate.protocol.wire.DelegationReply;
import org.quorate.protocol.wire.DelegationRequest.Kind;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.LinkModel;
import org.quorate.testkit.simulation.network.MessageRule;

/** A delegate runs a published procedure for a member. */
final class ProcedureScenarioTest extends ProcedureScenario {
  private SimulatedClient ada;

  @BeforeEach
  void startMember() {
    startProcedureCluster(3, createSettings());
    ada = addCaller("ada");
  }

  /** Leaves Ada with a measured delegate, which has cached a "book" whose keys are all known. */
  private void prepareWideAreaMember() {
    publishProcedure(SOURCE.replace("listing.lender", "'bob'"));
    cluster
        .getNetwork()
        .setLinkModel(LinkModel.createUniform(Duration.ofMillis(100), Duration.ofMillis(110)));
    runSeconds(30);
    ada = cluster.addClient(createMember("ada", "call:*"));
    assertRefused(
        startCall(ada, ProcedureCall.createCall("book", Map.of("item", "saw", "day", 1))),
        RefusalReason.DECLINED);
    runSeconds(1);
  }

  @Test
  void memberBooksWithoutARightOnAnyKey() {
    Call call = startCall(ada, BOOKING);

    assertThat(call.awaitResult())
        .isEqualTo(new TransactionResult.Committed(call.id(), false, 20L));
    verifyBooked();
  }

  @Test
  void rightOwnDoesNotRestrictAProcedure() {
    writeRecords(Map.of("deposit/eve", "20"));
    SimulatedClient eve = cluster.addClient(createMember("eve", "call:*", "read,own:slot/*"));
    publishProcedure(
        "{\"name\": \"give\", \"writes\": [{\"put\": \"'%s'\", \"value\": \"'eve'\"}]}"
            .formatted(SLOT));
    assertCommitted(startCall(ada, BOOKING));

    assertCommitted(startCall(eve, new ProcedureCall("give", Map.of())));

    assertThat(auditValues(SLOT)).containsExactly("eve");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryReturnsTheStoredResult(boolean isPortable) {
    TransactionId id = isPortable ? ada.createPortableTransactionId() : ada.createTransactionId();
    assertCommitted(startCall(ada, id, BOOKING));
    writeRecords(Map.of(LISTING, "{\"price\": 5, \"lender\": \"bob\"}"));

    assertThat(startCall(addCaller("ada"), id, BOOKING).awaitResult())
        .isEqualTo(new TransactionResult.Committed(id, /* byEarlierCall= */ true, 20L));
    verifyBooked();
  }

  @Test
  void retryReturnsTheStoredResultAfterARemoval() {
    TransactionId id = ada.createPortableTransactionId();
    assertCommitted(startCall(ada, id, BOOKING));
    assertCommitted(startCommit(ProcedureRegistry.createRemoval("book")));
    runSeconds(60);

    assertThat(startCall(ada, id, BOOKING).awaitResult())
        .isEqualTo(new TransactionResult.Committed(id, /* byEarlierCall= */ true, 20L));
    assertThat(getRefusal(startCall(ada, BOOKING)).kind()).isEqualTo(RefusalKind.UNKNOWN_PROCEDURE);
    verifyBooked();
  }

  @Test
  void retryReturnsTheStoredRequirementOnlyForTheSameArguments() {
    writeRecords(Map.of(SLOT, "bob"));
    TransactionId id = ada.createPortableTransactionId();
    assertThat(getRefusal(startCall(ada, id, BOOKING)).requirement()).isEqualTo("taken");
    assertCommitted(startCommit(TransactionRequest.newBuilder().delete(SLOT).build()));

    TransactionResult.Refused repeated = getRefusal(startCall(addCaller("ada"), id, BOOKING));

    assertThat(repeated.reason()).isEqualTo(RefusalReason.DECLINED);
    assertThat(repeated.requirement()).isEqualTo("taken");
    assertRefused(startCall(ada, id, createBooking(8)), RefusalReason.ABORTED);
    verifyUnbooked();
  }

  @Test
  void storedRequirementReplacesOneThatNeedsNoRead() {
    writeRecords(Map.of(SLOT, "bob"));
    TransactionId id = ada.createPortableTransactionId();
    assertThat(getRefusal(startCall(ada, id, BOOKING)).requirement()).isEqualTo("taken");
    publishProcedure(SOURCE.replace("slot == null", "false").replace("taken", "closed"));
    runSeconds(60);

    assertThat(getRefusal(startCall(ada, id, BOOKING)).requirement()).isEqualTo("taken");
  }

  @Test
  void idSettlesWithoutAReportIfMemberVanishesAfterItsFirstStep() {
    prepareWideAreaMember();
    dropMessages(matchStep(Kind.COMMIT));
    Call call = startCall(ada, BOOKING);
    awaitMessage(matchStep(Kind.READ));
    ada.crashAfterTask();
    runSeconds(2);
    List<Envelope> reads =
        watchMessages(
            sent ->
                sent.message().getReadRequest().getEntriesList().stream()
                    .anyMatch(entry -> Keys.isReceiptKey(entry.getKey())));
    runSeconds(10);

    assertThat(reads).isEmpty();
    runSeconds(8);
    assertThat(addClient().startPeekOutcome(call.id()).awaitResult()).isEqualTo(Outcome.ABORTED);
    verifyUnbooked();
  }

  @Test
  void callAfterFirstPublicationIgnoresAnEarlierRead() {
    SimulatedClient operator = addClient();
    ProcedureCall ping = new ProcedureCall("ping", Map.of());
    dropMessages(matchStep(Kind.OPEN).and(sent -> !sent.recipient().equals(nodeA.getHost())));
    MessageRule replies =
        holdMessages(
            sent -> sent.recipient().equals(nodeA.getHost()) && sent.message().hasReadReply());
    startCall(operator, ping);
    awaitMatches(replies, 2);
    publishProcedure("{\"name\": \"ping\"}");

    Call call = startCall(operator, ping);
    cluster.runFor(Duration.ofMillis(50));
    replies.release();

    assertCommitted(call);
  }

  /** The definitions read records 0 to {@code oldCount - 1}, and then records 3 to 5. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void readLimitIgnoresAReplacedDefinition(int oldCount) {
    SimulatedClient operator = addClient();
    ProcedureCall scan = new ProcedureCall("scan", Map.of());
    for (int index = 0; index < 6; index++) {
      writeRecords(Map.of("large/" + index, "x".repeat(250_000)));
    }
    dropMessages(matchStep(Kind.OPEN).and(sent -> !sent.recipient().equals(nodeA.getHost())));
    publishProcedure(createScanSource(0, oldCount));
    startCall(operator, scan).awaitResult();
    publishProcedure(createScanSource(3, 6));
    runSeconds(60);
    // The outdated definition reads its records before the current one arrives.
    MessageRule reads =
        holdMessages(
            sent ->
                sent.message().getReadRequest().getEntriesList().stream()
                    .anyMatch(
                        entry ->
                            entry.getKey().toStringUtf8().startsWith(ProcedureCall.KEY_PREFIX)));

    Call call = startCall(operator, scan);
    cluster.runFor(Duration.ofMillis(500));
    reads.release();

    assertCommitted(call);
  }

  private static String createScanSource(int startIndex, int endIndex) {
    String read = "{\"name\": \"r%1$d\", \"key\": \"'large/%1$d'\", \"as\": \"text\"}";
    return IntStream.range(startIndex, endIndex)
        .mapToObj(index -> read.formatted(index))
        .collect(Collectors.joining(", ", "{\"name\": \"scan\", \"reads\": [", "]}"));
  }

  /** After a decline, the rivals in the queue read snapshots. */
  @ParameterizedTest
  @ValueSource(ints = {0, 20_000})
  void oneOfTenRivalsGetsTheSlot(int textBytes) {
    writeRecords(Map.of(LISTING, "{\"price\": 20, \"lender\": \"bob\"}" + " ".repeat(textBytes)));
    List<SimulatedClient> rivals = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      rivals.add(addCaller("ada"));
    }
    List<TransactionId> ids = rivals.stream().map(SimulatedClient::createTransactionId).toList();

    List<Call> calls =
        Streams.zip(rivals.stream(), ids.stream(), (rival, id) -> startCall(rival, id, BOOKING))
            .toList();

    assertCommitsAndRefusals(calls, 1, RefusalReason.DECLINED);
    verifyBooked();
  }

  @Test
  void brokenGuardNamesTheKeyOnlyToAMemberThatMayReadIt() {
    writeRecords(Map.of("deposit/eve", "19"));

    TransactionResult.Refused hidden = getRefusal(startCall(addCaller("eve"), BOOKING));
    TransactionResult.Refused shown =
        getRefusal(
            startCall(
                cluster.addClient(createMember("eve", "call:book", "read:deposit/eve")), BOOKING));

    assertThat(List.of(hidden.kind(), shown.kind())).containsOnly(RefusalKind.BELOW_MINIMUM);
    assertThat(List.of(hidden.key(), shown.key())).containsExactly("writes[1]", "deposit/eve");
    assertThat(hidden.detail()).doesNotContain("19", "deposit");
    verifyUnbooked();
  }

  @Test
  void lostResultIsFoundInTheReceipt() {
    dropMessages(
        sent -> sent.message().getDelegationReply().getState() == DelegationReply.State.COMMITTED);
    Call call = startCall(ada, BOOKING);
    findNode(awaitMessage(sent -> sent.message().getDelegationReply().hasResult()).sender())
        .crash();

    assertThat(call.awaitResult())
        .isEqualTo(new TransactionResult.Committed(call.id(), false, 20L));
    verifyBooked();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveryCommitsForACrashedDelegate(boolean isAdministrator) {
    SimulatedClient caller = isAdministrator ? addClient() : ada;
    publishProcedure(
        SOURCE
            .replace("subject", "'ada'")
            .replace("'deposit/' + listing.lender", "'deposit/bob'")
            .replace("'history/' + listing.lender", "'history/bob'"));
    Call call = startCall(caller, BOOKING);
    SimulatedNode delegate =
        findNode(awaitMessage(sent -> sent.message().getRegisterRequest().hasProposal()).sender());
    dropMessages(sent -> sent.recipient().equals(delegate.getHost()));
    dropMessages(sent -> sent.message().hasRegisterCopy());

    assertThat(call.awaitResult())
        .isEqualTo(new TransactionResult.Committed(call.id(), false, 20L));
    verifyBooked();
  }

  @Test
  void wideAreaCallNeedsOnlyItsDelegateAndIsStaged() {
    prepareWideAreaMember();
    List<Envelope> sent = watchMessages(envelope -> envelope.sender().equals(ada.getHost()));
    List<Envelope> proposals =
        watchMessages(envelope -> envelope.message().getRegisterRequest().hasProposal());

    assertCommitted(startCall(ada, BOOKING));

    assertThat(sent).allMatch(envelope -> envelope.message().hasDelegationRequest());
    assertThat(sent.stream().map(Envelope::recipient).distinct()).hasSize(1);
    assertThat(
            sent.stream()
                .map(envelope -> envelope.message().getDelegationRequest().getKind())
                .distinct())
        .startsWith(Kind.READ, Kind.COMMIT);
    assertThat(proposals)
        .isNotEmpty()
        .allMatch(
            envelope ->
                envelope.message().getRegisterRequest().getProposal().getDecision().hasStaged());
    verifyBooked();
  }

  /** A delegate that has to read the procedure first has requested no lock with its nonce. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idSettlesIfMemberAndDelegateVanish(boolean isCached) {
    prepareWideAreaMember();
    publishProcedure(SOURCE.replace("\"book\"", "\"borrow\""));
    dropMessages(matchStep(Kind.COMMIT));
    Call call =
        startCall(ada, new ProcedureCall(isCached ? "book" : "borrow", BOOKING.arguments()));
    SimulatedNode delegate =
        findNode(
            awaitMessage(
                    envelope ->
                        envelope.message().getDelegationReply().getState()
                            == DelegationReply.State.RUNNING)
                .sender());
    cluster.runFor(Duration.ofMillis(1));
    delegate.crash();

    awaitMessage(matchStep(Kind.COMMIT));
    ada.crashAfterTask();
    runSeconds(29);

    assertThat(addClient().startPeekOutcome(call.id()).awaitResult()).isEqualTo(Outcome.ABORTED);
    verifyUnbooked();
  }

  @Test
  void pausedDelegateDoesNotCommitLate() {
    MessageRule steps = holdMessages(matchStep(Kind.COMMIT));
    Call call = startCall(ada, BOOKING);
    awaitMatches(steps, 1);
    dropMessages(sent -> sent.message().hasDelegationNotice());
    ada.crash();
    runSeconds(40);

    steps.release();
    runSeconds(20);

    assertThat(call.result().isDone()).isFalse();
    verifyUnbooked();
  }

  @Test
  void nodeWithoutTheEvaluatorIsNoDelegate() {
    for (SimulatedNode node : List.of(nodeA, nodeB)) {
      node.removeEvaluator();
      restartThroughHandoff(node);
    }
    runSeconds(10);
    List<Envelope> steps = watchMessages(matchStep(Kind.COMMIT));

    assertCommitted(startCall(ada, BOOKING));

    assertThat(steps).extracting(Envelope::recipient).containsOnly(nodeC.getHost());
    verifyBooked();
  }

  @Test
  void callsShareOneReadOfTheProcedure() {
    List<Envelope> reads =
        watchMessages(
            sent ->
                sent.message().getReadRequest().getEntriesList().stream()
                    .anyMatch(
                        entry ->
                            entry.getKey().toStringUtf8().startsWith(ProcedureCall.KEY_PREFIX)));
    dropMessages(matchStep(Kind.OPEN).and(sent -> !sent.recipient().equals(nodeA.getHost())));
    assertCommitted(startCall(ada, BOOKING));
    assertThat(reads).isNotEmpty();
    reads.clear();

    assertRefused(startCall(ada, BOOKING), RefusalReason.DECLINED);

    assertThat(reads).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacementHoldsWithinAMinute(boolean isSuspended) {
    dropMessages(matchStep(Kind.OPEN).and(sent -> !sent.recipient().equals(nodeA.getHost())));
    assertCommitted(startCall(ada, BOOKING));
    publishProcedure(SOURCE.replace("slot == null", "false").replace("taken", "closed"));
    if (isSuspended) {
      nodeA.sleepFor(Duration.ofSeconds(50));
      runSeconds(58);
    } else {
      runSeconds(47);
    }

    assertThat(getRefusal(startCall(ada, createBooking(8))).requirement()).isEqualTo("closed");
    verifyBooked();
  }

  @Test
  void firstPublicationHoldsAtOnce() {
    SimulatedClient operator = addClient();
    ProcedureCall call = new ProcedureCall("ping", Map.of());
    dropMessages(matchStep(Kind.OPEN).and(sent -> !sent.recipient().equals(nodeA.getHost())));
    assertThat(getRefusal(startCall(operator, call)).detail()).contains("not published");
    writeRecords(Map.of(ProcedureCall.KEY_PREFIX + "broken", "{"));

    publishProcedure("{\"name\": \"ping\", \"result\": \"true\"}");

    assertCommitted(startCall(operator, call));
    assertThat(getRefusal(startCall(operator, new ProcedureCall("broken", Map.of()))).detail())
        .contains("is invalid");
  }

  @Test
  void largeWritesCountAgainstTheMembersQuota() {
    publishProcedure(
        """
        {"name": "book", "parameters": {"text": {"type": "string", "max_length": 8000}},
         "writes": [{"put": "id", "value": "%s"}]}
        """
            .formatted(String.join(" + ", Collections.nCopies(25, "text"))));
    dropMessages(matchStep(Kind.OPEN).and(sent -> !sent.recipient().equals(nodeA.getHost())));
    ProcedureCall large = new ProcedureCall("book", Map.of("text", "x".repeat(8_000)));
    List<TransactionId> ids = Stream.generate(ada::createTransactionId).limit(12).toList();

    List<Call> calls = ids.stream().map(id -> startCall(ada, id, large)).toList();

    assertCommitsAndRefusals(calls, 8, RefusalReason.UNAVAILABLE);
  }

  @Test
  void readsBeyondTheLimitEndTheCall() {
    StringBuilder reads = new StringBuilder();
    for (int index = 0; index < 5; index++) {
      writeRecords(Map.of("large/" + index, "x".repeat(250_000)));
      reads.append(
          ",{\"name\": \"r%1$d\", \"key\": \"'large/%1$d'\", \"as\": \"text\"}".formatted(index));
    }
    publishProcedure("{\"name\": \"book\", \"reads\": [" + reads.substring(1) + "]}");

    assertThat(getRefusal(startCall(ada, new ProcedureCall("book", Map.of()))).detail())
        .contains("reads exceed 1048576 bytes");
    verifyUnbooked();
  }
}
