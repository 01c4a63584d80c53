package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.RecordPage;
import org.quorate.protocol.PageRequest;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;

/** One client whose callers keep listing a partition of a shard without a quorum. */
class LostShardListingScenarioTest extends ShardedScenario {
  private static final int CALLER_COUNT = 100;

  private final List<PendingResult<Optional<RecordPage>>> listings = new ArrayList<>();
  private SimulatedClient client;
  private PageRequest lostPage;

  /** The samples cover more than the minute for which a client remembers an outage. */
  @Test
  void queuesNoCallOfHealthyShardBehindListings() {
    startListings();
    PageRequest healthyPage = createPageRequest(keyOwners);
    retryListings(10);

    for (int sampleIndex = 0; sampleIndex < 40; sampleIndex++) {
      PendingResult<Optional<RecordPage>> page = client.startPageRead(healthyPage);
      retryListings(2);

      assertThat(page.isDone()).as("page %s has ended", sampleIndex).isTrue();
      assertThat(page.awaitResult()).isPresent();
    }
  }

  @Test
  void servesEveryListingOnceQuorumHasReturned() {
    startListings();
    retryListings(15);

    otherOwners.forEach(SimulatedNode::resume);
    retryListings(30);

    listings.forEach(listing -> assertThat(listing.awaitResult()).isPresent());
  }

  /**
   * Only a quorum's reply ends a shard's silence, so one of its calls must be sent. Without reports
   * of the loss, the listings are not refused early and fill the window of the silent shards.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesShardAfterItsOwnSilenceWhileListingsArrive(boolean isLossReported) {
    PageRequest healthyPage = silenceHealthyShard(isLossReported);
    submitListingsAtFixedRate(10);

    for (int sampleIndex = 0; sampleIndex < 5; sampleIndex++) {
      PendingResult<Optional<RecordPage>> page = client.startPageRead(healthyPage);
      submitListingsAtFixedRate(2);

      assertThat(page.isDone()).as("page %s has ended", sampleIndex).isTrue();
      assertThat(page.awaitResult()).isPresent();
    }
  }

  @Test
  void servesCallsThatWereQueuedDuringSilenceOfTheirShard() {
    PageRequest healthyPage = silenceHealthyShard(/* isLossReported= */ true);

    List<PendingResult<Optional<RecordPage>>> pages =
        Stream.generate(() -> client.startPageRead(healthyPage)).limit(10).toList();
    submitListingsAtFixedRate(10);

    assertThat(pages).allSatisfy(page -> assertThat(page.awaitResult()).isPresent());
  }

  /** Returns a page of a shard that answers again, and that the client still takes for silent. */
  private PageRequest silenceHealthyShard(boolean isLossReported) {
    startListings();
    if (!isLossReported) {
      dropMessages(Messages.LOSS_REPORT);
    }
    PageRequest healthyPage = createPageRequest(keyOwners);
    retryListings(10);
    assertThat(client.startPageRead(healthyPage).awaitResult()).as("first page").isPresent();
    keyOwners.forEach(SimulatedNode::pause);
    PendingResult<Optional<RecordPage>> unansweredPage = client.startPageRead(healthyPage);
    while (!unansweredPage.isDone()) {
      submitListingsAtFixedRate(1);
    }
    keyOwners.forEach(SimulatedNode::resume);
    return healthyPage;
  }

  private void submitListingsAtFixedRate(int seconds) {
    for (int elapsedMillis = 0; elapsedMillis < seconds * 1_000; elapsedMillis += 50) {
      listings.add(client.startPageRead(lostPage));
      cluster.runFor(Duration.ofMillis(50));
    }
  }

  private void startListings() {
    startShardedCluster(createSettings());
    client = addClient();
    lostPage = createPageRequest(otherOwners);
    otherOwners.subList(0, 4).forEach(SimulatedNode::pause);
    Stream.generate(() -> client.startPageRead(lostPage))
        .limit(CALLER_COUNT)
        .forEach(listings::add);
  }

  private PageRequest createPageRequest(List<SimulatedNode> owners) {
    return Stream.iterate(0, index -> index + 1)
        .map(index -> "item/" + index + "/~/")
        .filter(partition -> cluster.getOwners(partition + "drill").equals(owners))
        .map(partition -> new PageRequest(partition, 1_000, null))
        .findFirst()
        .orElseThrow();
  }

  private void retryListings(int seconds) {
    for (int elapsedMillis = 0; elapsedMillis < seconds * 1_000; elapsedMillis += 500) {
      cluster.runFor(Duration.ofMillis(500));
      listings.replaceAll(listing -> listing.isDone() ? client.startPageRead(lostPage) : listing);
    }
  }
}
