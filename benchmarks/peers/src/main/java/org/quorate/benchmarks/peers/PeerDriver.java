package org.quorate.benchmarks.peers;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.RateLimiter;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.quorate.benchmarks.peers.StoreConnection.Row;
import org.quorate.testkit.cluster.AddressRange;
import org.quorate.testkit.profile.Profile;
import org.quorate.testkit.profile.Profiles;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Loads the records of a profile into a peer, or measures its bookings and prints a report. */
public final class PeerDriver implements Callable<Integer> {
  static final int CLIENT_PORT = 23790;
  static final int TIMEOUT_SECONDS = 30;
  private static final int BATCH_SIZE = 1_000;
  private static final int CLIENTS_PER_SECOND = 200;
  private static final Duration STARTUP_TIMEOUT = Duration.ofSeconds(60);

  private enum Peer {
    ETCD,
    POSTGRESQL
  }

  private enum ReadMode {
    LINEARIZABLE,
    LEADER,
    NEAREST
  }

  @Option(names = "--peer", required = true)
  private Peer peer;

  @Option(names = "--reads", required = true)
  private ReadMode readMode;

  @Option(names = "--load")
  private boolean loading;

  @Option(names = "--profile", required = true)
  private String profileFile;

  @Option(names = "--scale", required = true)
  private double scale;

  @Option(names = "--seed", required = true)
  private long seed;

  @Option(names = "--warm-up-seconds", required = true)
  private long warmUpSeconds;

  @Option(names = "--duration-seconds", required = true)
  private long durationSeconds;

  @Option(names = "--host", required = true)
  private InetAddress firstMemberHost;

  @Option(names = "--member-pids", required = true, arity = "1..*")
  private List<Long> memberPids;

  @Option(names = "--leader-index", required = true)
  private int leaderIndex;

  @Option(names = "--client-host", required = true)
  private InetAddress firstClientHost;

  @Option(names = "--client-host-count", required = true)
  private int clientHostCount;

  @Option(names = "--forwarder-log", required = true)
  private Path forwarderLog;

  @Option(names = "--trigger-file", required = true)
  private Path triggerFile;

  private final ExecutorService executor = Executors.newCachedThreadPool();

  /** Runs the driver, and exits with its code. */
  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new PeerDriver())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    Profile profile = Profiles.loadProfile(profileFile).applyScale(scale);

    waitForCluster();
    if (loading) {
      loadRecords(profile);
      return 0;
    }
    List<ProcessHandle> members =
        memberPids.stream().map(pid -> ProcessHandle.of(pid).orElseThrow()).toList();
    BookingLoad load = new BookingLoad(profile, connectClients(profile), members, seed, executor);
    ObjectNode report =
        load.measureBookings(
            Duration.ofSeconds(warmUpSeconds), Duration.ofSeconds(durationSeconds));
    Files.deleteIfExists(triggerFile);
    long mismatchCount = auditReplicas(load.getExpectedBalances());
    report.put("audited_record_count", load.getExpectedBalances().size());
    report.put("violation_count", mismatchCount);
    System.out.println(report.toPrettyString());
    checkState(
        openConnection(0, leaderIndex).checkLeader(),
        "member %s is not the leader after the run",
        leaderIndex);
    return mismatchCount == 0 ? 0 : 1;
  }

  private AddressRange getMemberHosts() {
    return new AddressRange(firstMemberHost, memberPids.size());
  }

  private AddressRange getClientHosts() {
    return new AddressRange(firstClientHost, clientHostCount);
  }

  private StoreConnection openConnection(int clientIndex, int memberIndex) throws Exception {
    InetAddress clientHost = getClientHosts().getAddress(clientIndex);
    InetAddress memberHost = getMemberHosts().getAddress(memberIndex);
    return switch (peer) {
      case POSTGRESQL -> new PostgresConnection(clientHost, memberHost);

      case ETCD ->
          new EtcdConnection(
              new EtcdCluster(getMemberHosts(), getClientHosts(), leaderIndex),
              clientIndex,
              memberIndex,
              readMode == ReadMode.LINEARIZABLE);
    };
  }

  /** Waits until every member accepts connections and member {@code leaderIndex} is the leader. */
  private void waitForCluster() throws Exception {
    if (peer == Peer.ETCD) {
      new EtcdCluster(getMemberHosts(), getClientHosts(), leaderIndex).moveLeader();
      return;
    }
    long deadlineNanos = System.nanoTime() + STARTUP_TIMEOUT.toNanos();
    for (int index = 0; index < memberPids.size(); ) {
      try {
        StoreConnection connection = openConnection(0, index);
        checkState(
            index != leaderIndex || connection.checkLeader(), "member %s is not the leader", index);
        index++;
      } catch (Exception exception) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw exception;
        }
        Thread.sleep(200);
      }
    }
  }

  private void loadRecords(Profile profile) throws Exception {
    StoreConnection connection = openConnection(0, leaderIndex);
    byte[] value = new byte[profile.records().valueBytes()];
    List<Row> rows =
        IntStream.range(0, profile.records().count())
            .mapToObj(index -> new Row(index, 0, value))
            .toList();
    for (List<Row> batch : Lists.partition(rows, BATCH_SIZE)) {
      connection.createRows(batch);
    }
  }

  private List<BookingClient> connectClients(Profile profile) throws Exception {
    List<String[]> delays = readClientDelays();
    RateLimiter limiter = RateLimiter.create(CLIENTS_PER_SECOND);
    List<Future<BookingClient>> futures = new ArrayList<>();
    for (int index = 0; index < profile.clients().count(); index++) {
      limiter.acquire();
      int clientIndex = index;
      futures.add(
          executor.submit(() -> connectClient(clientIndex, selectReader(delays, clientIndex))));
    }
    List<BookingClient> clients = new ArrayList<>();
    for (Future<BookingClient> future : futures) {
      clients.add(future.get());
    }
    return clients;
  }

  private BookingClient connectClient(int clientIndex, int readerIndex) throws Exception {
    StoreConnection leader = openConnection(clientIndex, leaderIndex);
    StoreConnection reader =
        readerIndex == leaderIndex ? leader : openConnection(clientIndex, readerIndex);
    BookingClient client = new BookingClient(reader, leader);
    client.warmConnections(clientIndex);
    return client;
  }

  /** Returns the fields of the forwarder's lines "client CLIENT_HOST SERVER MICROS". */
  private List<String[]> readClientDelays() throws IOException {
    if (readMode != ReadMode.NEAREST) {
      return List.of();
    }
    return Files.readAllLines(forwarderLog).stream()
        .filter(line -> line.startsWith("client "))
        .map(line -> line.split(" "))
        .toList();
  }

  /** Returns the member with the lowest delay, or the leader if {@code delays} is empty. */
  private int selectReader(List<String[]> delays, int clientIndex) {
    return delays.stream()
        .filter(fields -> Integer.parseInt(fields[1]) == clientIndex % clientHostCount + 1)
        .min(Comparator.comparingLong(fields -> Long.parseLong(fields[3])))
        .map(fields -> Integer.parseInt(fields[2]) - 1)
        .orElse(leaderIndex);
  }

  /** Returns the count of balances, on all replicas, that differ from {@code expectedBalances}. */
  private long auditReplicas(Map<Integer, Long> expectedBalances) throws Exception {
    long balanceSum = expectedBalances.values().stream().mapToLong(Long::longValue).sum();
    checkState(balanceSum == 0, "expected balances must sum to 0, got %s", balanceSum);
    List<Future<Long>> futures =
        IntStream.range(0, memberPids.size())
            .mapToObj(index -> executor.submit(() -> auditReplica(index, expectedBalances)))
            .toList();
    long mismatchCount = 0;
    for (Future<Long> future : futures) {
      mismatchCount += future.get();
    }
    return mismatchCount;
  }

  /** Rereads a mismatching batch until the timeout, because a follower may have replication lag. */
  private long auditReplica(int memberIndex, Map<Integer, Long> expectedBalances) throws Exception {
    StoreConnection connection = openConnection(0, memberIndex);
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(TIMEOUT_SECONDS).toNanos();
    long mismatchCount = 0;
    for (List<Integer> batch :
        Lists.partition(expectedBalances.keySet().stream().sorted().toList(), BATCH_SIZE)) {
      long matchCount;
      do {
        matchCount =
            connection.readRows(batch).stream()
                .filter(
                    row -> row.getBalance() == requireNonNull(expectedBalances.get(row.index())))
                .count();
      } while (matchCount < batch.size() && System.nanoTime() - deadlineNanos < 0);
      mismatchCount += batch.size() - matchCount;
    }
    return mismatchCount;
  }
}
