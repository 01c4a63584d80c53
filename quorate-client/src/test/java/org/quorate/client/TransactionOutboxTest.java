package org.quorate.client;

import static com.google.common.util.concurrent.MoreExecutors.directExecutor;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.api.TransactionId;

class TransactionOutboxTest {
  private static final long TIMEOUT_MILLIS = 60_000;

  private final Random random = new Random(1);
  @TempDir private Path directory;

  @Test
  void keepsIdWhoseLabelIsTornAndDropsIncompleteWrite() throws IOException {
    TransactionId intact = TransactionId.create(1, random);
    TransactionId torn = TransactionId.create(2, random);
    TransactionOutbox outbox = openOutbox();
    outbox.storeId(torn, "book the ladder", TIMEOUT_MILLIS);
    outbox.storeId(intact, "book the drill", TIMEOUT_MILLIS);
    outbox.close(TIMEOUT_MILLIS);
    Path files = directory.resolve("outbox-test");
    Files.writeString(files.resolve(torn + ".id"), "book th");
    Path incomplete =
        Files.writeString(files.resolve(TransactionId.create(3, random) + ".id.tmp"), "b");

    assertThat(listRecovered())
        .extracting(UnfinishedTransaction::id, UnfinishedTransaction::label)
        .containsExactly(tuple(intact, "book the drill"), tuple(torn, null));
    assertThat(incomplete).doesNotExist();
  }

  /** The second client takes the lock, as it can from a paused holder in another container. */
  @Test
  void keepsEveryIdOfTwoClientsThatShareTheDirectory() throws IOException {
    Path files = directory.resolve("outbox-test");
    TransactionOutbox first = openOutbox();
    Files.delete(files.resolve("lock"));
    // This process refuses a second lock of a path that it holds, so the real path has to change.
    Files.createSymbolicLink(files, Files.move(files, directory.resolve("moved")));
    TransactionOutbox second = openOutbox();

    for (int index = 0; index < 4; index++) {
      TransactionOutbox outbox = index % 2 == 0 ? first : second;
      outbox.storeId(TransactionId.create(index, random), "label " + index, TIMEOUT_MILLIS);
    }
    first.close(TIMEOUT_MILLIS);
    second.close(TIMEOUT_MILLIS);

    assertThat(listRecovered())
        .extracting(UnfinishedTransaction::label)
        .containsExactly("label 0", "label 1", "label 2", "label 3");
  }

  @Test
  void refusesLongLabelAndIdsPastLimit() throws IOException {
    Path files = Files.createDirectory(directory.resolve("outbox-test"));
    for (int index = 0; index < 4_096; index++) {
      Files.createFile(files.resolve(TransactionId.create(index, random) + ".id"));
    }
    TransactionOutbox outbox = openOutbox();
    TransactionId id = TransactionId.create(1, random);

    assertThatThrownBy(() -> outbox.storeId(id, "x".repeat(4_097), TIMEOUT_MILLIS))
        .hasMessage("label has 4097 bytes; the limit is 4096");
    assertThatThrownBy(() -> outbox.storeId(id, null, TIMEOUT_MILLIS))
        .hasMessageContaining("4096 transactions");
    outbox.removeId(outbox.listRecovered().get(0).id(), TIMEOUT_MILLIS);
    outbox.storeId(id, null, TIMEOUT_MILLIS);
    outbox.close(TIMEOUT_MILLIS);

    assertThat(listRecovered()).extracting(UnfinishedTransaction::id).hasSize(4_096).contains(id);
  }

  @Test
  void storesIdOnInterruptedThreadAndKeepsInterrupt() throws IOException {
    TransactionId id = TransactionId.create(1, random);
    TransactionOutbox outbox = openOutbox();

    Thread.currentThread().interrupt();
    try {
      outbox.storeId(id, "book the drill", TIMEOUT_MILLIS);
    } finally {
      assertThat(Thread.interrupted()).isTrue();
    }
    outbox.close(TIMEOUT_MILLIS);

    assertThat(listRecovered()).extracting(UnfinishedTransaction::id).containsExactly(id);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void endsEveryCallWhileDiskHangsAndKeepsNoUnusedId() throws IOException {
    TransactionId storedId = TransactionId.create(1, random);
    List<Runnable> heldTasks = new ArrayList<>();
    AtomicBoolean isHanging = new AtomicBoolean();
    Executor disk =
        task -> (isHanging.get() ? (Executor) heldTasks::add : directExecutor()).execute(task);
    TransactionOutbox outbox =
        TransactionOutbox.openOutbox(directory, "test", disk, TIMEOUT_MILLIS);
    outbox.storeId(storedId, "book the saw", TIMEOUT_MILLIS);
    isHanging.set(true);

    assertThatThrownBy(() -> outbox.storeId(TransactionId.create(2, random), "book the drill", 10))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("did not answer within 2000 ms");
    outbox.storeId(storedId, null, 10);
    outbox.close(10);
    heldTasks.forEach(Runnable::run);

    assertThat(listRecovered()).extracting(UnfinishedTransaction::id).containsExactly(storedId);
  }

  private TransactionOutbox openOutbox() throws IOException {
    return TransactionOutbox.openOutbox(
        directory, "test", AsyncCalls::runInBackground, TIMEOUT_MILLIS);
  }

  private List<UnfinishedTransaction> listRecovered() throws IOException {
    TransactionOutbox outbox = openOutbox();
    List<UnfinishedTransaction> recovered = outbox.listRecovered();
    outbox.close(TIMEOUT_MILLIS);
    return recovered;
  }
}
