package org.quorate.client.http;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.ForbiddenException;
import org.quorate.api.HashedKeys;
import org.quorate.api.Invite;
import org.quorate.api.Limits;
import org.quorate.api.RecordPage;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.client.CredentialIssuer;
import org.quorate.client.QuorateClient;
import org.quorate.client.RecordClient;

/** {@link RecordClient#listRecords} over each transport. */
@Execution(ExecutionMode.CONCURRENT)
class ListingTest extends NetworkTest {
  private static final String PARTITION = "calendar/a+b &é😀/~/";

  @ParameterizedTest
  @ValueSource(strings = {"udp", "http", "fallback"})
  void memberListsPartitionInPages(String transport) throws IOException {
    byte[] large = new byte[Limits.MAX_VALUE_BYTES];
    new Random(1).nextBytes(large);
    List<String> keys =
        List.of(
            PARTITION,
            PARTITION + "a/~/b",
            PARTITION + "empty",
            PARTITION + "large",
            PARTITION + "huge");
    TransactionRequest request =
        TransactionRequest.newBuilder()
            .put(keys.get(0), "line\n")
            .add(keys.get(1), 5, 0, 10)
            .put(keys.get(2), "")
            .put(keys.get(3), large)
            .put(keys.get(4), large)
            .delete(PARTITION + "deleted")
            .put("calendar/other/~/a", "")
            .build();
    putValue(PARTITION + "deleted", "old");
    assertThat(
            network.operator.commit(network.operator.createTransactionId(), request).isCommitted())
        .isTrue();
    RecordClient client = network.connectOver(transport, network.createMember("ada"));

    for (int limit : List.of(1, 2, Limits.MAX_PAGE_RECORD_COUNT)) {
      RecordPage page = client.listRecordsAsync(PARTITION, limit, null).join();
      List<Map.Entry<String, VersionedValue>> records = new ArrayList<>(page.records().entrySet());
      assertThat(page.cursor()).isNotNull();
      while (page.cursor() != null) {
        assertThat(page.records()).hasSizeBetween(1, limit);
        page = client.listRecords(PARTITION, limit, page.cursor());
        records.addAll(page.records().entrySet());
      }
      assertThat(records)
          .containsExactlyInAnyOrderElementsOf(network.operator.getSnapshot(keys).entrySet())
          .isSortedAccordingTo(
              Comparator.comparing(record -> HashedKeys.hashKey(record.getKey(), network.invite)));
    }
    Map<String, VersionedValue> allRecords = new HashMap<>();
    client.listAllRecords(PARTITION, allRecords::put);
    assertThat(allRecords).isEqualTo(network.operator.getSnapshot(keys));
    assertThat(client.listRecords("calendar/none/~/", 1, null))
        .isEqualTo(new RecordPage(Map.of(), null));
  }

  @ParameterizedTest
  @ValueSource(strings = {"udp", "http", "fallback"})
  void rejectsBadInputAndMissingRight(String transport) throws IOException {
    putValue(PARTITION + 1, "");
    putValue(PARTITION + 2, "");
    RecordClient client = network.connectOver(transport, network.createMember("ada"));

    for (String partition : List.of("", "calendar/", PARTITION + "a", PARTITION + "/~/")) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> client.listRecords(partition, 1, null))
          .withMessageContaining("must end at its first /~/");
    }
    for (int limit : List.of(-1, 0, 1_001)) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> client.listRecords(PARTITION, limit, null))
          .withMessage("limit must be from 1 to 1000, got " + limit);
    }
    for (String cursor :
        List.of("", "ab", "&é", requireNonNull(client.listRecords(PARTITION, 1, null).cursor()))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> client.listRecords("calendar/~/", 1, cursor))
          .withMessageContaining("cursor is not from a page");
    }
    assertThatThrownBy(() -> client.listRecords("deposit/~/", 1, null))
        .isInstanceOf(ForbiddenException.class)
        .hasMessageContaining("lacks the right read on \"deposit/~/*\"");
  }

  @Test
  void refusesInviteOfNode() throws IOException {
    Invite node = new CredentialIssuer(network.invite).createNodeInvite("laptop", null);
    for (RecordClient client :
        List.of(
            network.addResource(QuorateClient.connect(node)),
            network.connectHttp(node, network.gateway),
            network.addResource(FallbackClient.connect(node, List.of(network.gateway))))) {
      assertThatThrownBy(() -> client.listRecords(PARTITION, 1, null))
          .isInstanceOf(ForbiddenException.class);
    }
  }
}
