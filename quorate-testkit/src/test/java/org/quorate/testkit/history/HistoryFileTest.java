package org.quorate.testkit.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.api.HashedKeys;
import org.quorate.api.Outcome;
import org.quorate.api.RecordPage;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.PageRequest;

class HistoryFileTest {
  private static final String HEADER = "{\"format\":\"quorate-history\",\"version\":1}\n";
  private static final TransactionId ID =
      TransactionId.parse("01900000-0000-7000-8000-000000000001");

  @TempDir private Path directory;
  private final AtomicLong clock = new AtomicLong();
  private final List<Operation> operations = new ArrayList<>();
  private final HistoryRecorder recorder =
      new HistoryRecorder(clock::incrementAndGet, operations::add);

  private static Map<String, VersionedValue> createRecord(String key, long version, String value) {
    return Map.of(key, new VersionedValue(version, value.getBytes(UTF_8)));
  }

  @Test
  void readsEveryKindOfOperationAsWritten() throws IOException {
    recorder.declareLedgers("ledger/");
    recorder.recordOperation(new Operation.InitialRange("a", 1, null));
    recorder.recordOperation(new Operation.ConservedSum("a", 2, -5));
    recorder.recordInitialRecords(createRecord("line\nbreak \u00e9", 1, "-12;x"));
    CallRecorder call = recorder.startCall(7, ID);
    call.recordReads(Map.of("absent", new VersionedValue(0, null)));
    call.startExecution();
    call.recordRequest(
        TransactionRequest.newBuilder()
            .expect("e", 3)
            .put("p", "1")
            .delete("d")
            .add("a", -1, Long.MIN_VALUE, Long.MAX_VALUE)
            .append("ledger/1", new byte[] {0, -1})
            .build());
    call.finishWithResult(new TransactionResult.Refused(ID, RefusalReason.GUARD, ""));
    recorder.recordSnapshot(7, 0, createRecord("ledger/1", 1, "\u20ac"));
    recorder.recordSnapshot(7, 0, Duration.ofSeconds(5), createRecord("a", 1, "1"));
    recorder.recordPage(1, 0, new PageRequest("a/~/", 1, null), new RecordPage(Map.of(), "00"));
    recorder.recordOperation(
        new Operation.Changes(1, 0, 1, List.of("a"), List.of(HashedKeys.formatHash("d")), true));
    recorder.recordWatchEvent(
        7, 0, /* maxStaleness= */ null, Map.of("absent", new VersionedValue(0, null)));
    recorder.recordResolution(7, ID, 0, Outcome.ABORTED);
    recorder.recordOperation(
        new Operation.Settlement(ID.uuid(), 0, Operation.NEVER, Outcome.UNKNOWN));
    recorder.recordOperation(new Operation.Outage(1, 2));
    recorder.recordOperation(
        new Operation.PartialOutage(1, 2, List.of(5L), List.of(new ClientRange(3, 4))));
    recorder.recordAudit(0, createRecord("a", 2, "x"));
    recorder.recordOperation(new Operation.LockCount(0));
    recorder.recordOperation(
        new Operation.Booking(
            7,
            1,
            true,
            Operation.Booking.End.VANISHED,
            new Operation.Booking.Durations(1, 2, 3, 4, null, 5),
            List.of(8),
            List.of(9),
            1,
            false,
            true,
            List.of("192.0.2.1:7000")));
    Path file = directory.resolve("history.jsonl");
    try (HistoryWriter writer = new HistoryWriter(file)) {
      operations.forEach(writer);
    }

    List<Operation> restored = new ArrayList<>();
    HistoryReader.readHistory(file, restored::add);

    assertThat(restored)
        .isEqualTo(operations)
        .hasSize(Operation.class.getPermittedSubclasses().length);
    assertThat(Files.readString(file))
        .startsWith(HEADER)
        .contains("\"result\":\"refused_guard\"", "{\"delete\":[\"d\",0]}", "[\"absent\",0,null]");
  }

  @Test
  void recordsOpenCallOnceAndWithoutResult() {
    CallRecorder call = recorder.startCall(7, ID);
    call.recordReads(createRecord("a", 4, "-12;padding"));

    recorder.finishOpenCalls();
    call.finishWithResult(new TransactionResult.Committed(ID));

    assertThat(operations).hasSize(1);
    Operation.Call recorded = (Operation.Call) operations.get(0);
    assertThat(recorded.result()).isEqualTo(CallResult.NONE);
    assertThat(recorded.executions().get(0).reads().get(0).value().number()).isEqualTo(-12);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {"type":"lock_count","cou | Unexpected end-of-input
      {"type":"lock_count"} | count
      {"type":"lock_count","count":-1} | count is negative: -1
      {"type":"lock_count","count":0,"extra":1} | extra
      {"type":"lock_count","count":0} {} | Trailing token
      {"type":"teleport"} | teleport
      {"type":"outage","start_micros":5,"end_micros":4} | interval ends at 4, before its start at 5
      {"type":"initial_records","reads":[["x",-1,null]]} | version of "x" is negative: -1
      {"type":"initial_records","reads":[null]} | null
      {"type":"initial_records","reads":[["x"]]} | version
      null | null
      """)
  void namesLineAndCauseOfMalformedEntry(String line, String cause) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("bad.jsonl"),
            HEADER + "{\"type\":\"lock_count\",\"count\":0}\n" + line);

    assertThatThrownBy(() -> HistoryReader.readHistory(file, operations::add))
        .isInstanceOf(HistoryFormatException.class)
        .hasMessageStartingWith(file + ":3: ")
        .hasMessageContaining(cause);
  }

  @Test
  void rejectsOtherFormatVersion() throws IOException {
    Path file = Files.writeString(directory.resolve("new.jsonl"), HEADER.replace('1', '2'));

    assertThatThrownBy(() -> HistoryReader.readHistory(file, operations::add))
        .hasMessage(file + ":1: expected the header " + HEADER.strip());
  }
}
