package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Invite;
import org.quorate.gateway.Gateway;
import org.quorate.gateway.GatewayConfig;
import org.quorate.protocol.Release;
import org.quorate.protocol.runtime.Counters;
import org.quorate.testcluster.TestCluster;
import org.quorate.transport.EventLoop;
import org.quorate.transport.Membership;
import org.quorate.transport.TransportOptions;
import org.quorate.transport.UdpEndpoint;

/** The commands where UDP is blocked, and where the nodes have another wire version. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class ClientTransportsTest {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  @TempDir private Path directory;

  @Test
  void worksOnlyThroughGatewayWhereUdpIsBlocked() throws IOException {
    try (TestCluster cluster = TestCluster.start(1);
        Gateway gateway =
            new Gateway(
                cluster.connectClient(),
                new GatewayConfig(ANY_PORT, null, Set.of(), 4, 4, Duration.ofSeconds(30)));
        DatagramSocket silentNode = new DatagramSocket(ANY_PORT)) {
      Invite invite =
          cluster
              .getInvite()
              .withBootstrapAddresses(List.of("127.0.0.1:" + silentNode.getLocalPort()));
      String options = " --json --gateway " + gateway.getUri();
      String id = runCommand(invite, "new-id --gateway " + gateway.getUri(), 0).output().strip();

      assertThat(runCommand(invite, "get a --timeout 1s", 1).errors())
          .contains("UDP is blocked", "--gateway");
      runCommand(invite, "put a é --id " + id + options, 0);
      assertThat(runCommand(invite, "put a other --id " + id + options, 2).output())
          .contains("id_reused");
      assertThat(runCommand(invite, "outcome " + id + options, 0).output()).contains("committed");
      assertThat(runCommand(invite, "watch a --count 1" + options, 0).output()).contains("\"é\"");
      runCommand(invite, "delete a" + options, 0);
      assertThat(runCommand(invite, "get a" + options, 0).output())
          .contains("\"version\":2,\"value\":null");
      assertThat(runCommand(invite, "locate a" + options, 0).output()).contains("owners");
      assertThat(runCommand(invite, "put b 1 --timings" + options, 0).output())
          .containsPattern(
              "\"timings\":\\{\"total_ms\":\\d+,\"route_ms\":\\d+,\"admission_ms\":0,\"lock_ms\":0,"
                  + "\"function_ms\":0,\"commit_ms\":\\d+,\"attempt_count\":1}}");
      assertThat(runCommand(cluster.getInvite(), "put b 2 --timings", 0).output())
          .containsPattern("\ntotal \\d+ ms, route .*, attempts [1-9]");
      assertThat(runCommand(invite, "time" + options, 0).output()).contains("time_ms");
      assertThat(runCommand(cluster.getInvite(), "status --json", 0).output())
          .contains("\"release\":\"" + Release.VERSION + "\",\"wire_version\":7");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "get a",
        "put a 1",
        "watch a",
        "status",
        "time",
        "outcome 01900000-0000-7000-8000-000000000001"
      })
  void exitsWithFiveIfOnlyAnotherWireVersionAnswers(String command) throws IOException {
    Invite invite = Invite.create(List.of(), Invite.DEFAULT_GENESIS);
    try (EventLoop loop = EventLoop.start("later-node");
        UdpEndpoint laterNode =
            UdpEndpoint.open(
                loop,
                ANY_PORT,
                Membership.createClient(invite),
                new Counters(),
                TransportOptions.DEFAULT.withWireVersion(9))) {
      laterNode.start((sender, message) -> {});
      List<String> addresses = List.of("127.0.0.1:" + laterNode.getLocalPeer().address().getPort());

      assertThat(
              runCommand(invite.withBootstrapAddresses(addresses), command + " --json", 5).output())
          .isEqualToIgnoringNewLines(
              "{\"error\":\"incompatible_version\",\"local_wire_version\":7,\"remote_wire_version\":9}");
    }
  }

  @Test
  void printsReleaseCommitAndWireVersion() {
    assertThat(CommandResult.runCommand("--version").output())
        .matches("quorate [0-9.]+ \\(commit \\w+, wire 7\\)\\R");
  }

  private CommandResult runCommand(Invite invite, String command, int expectedExitCode)
      throws IOException {
    List<String> arguments = new ArrayList<>(List.of(command.split(" ")));
    arguments.add(
        "--invite="
            + Files.writeString(Files.createTempFile(directory, "invite", ""), invite.encode()));
    CommandResult result = CommandResult.runCommand(arguments.toArray(String[]::new));
    assertThat(result.exitCode()).as("%s: %s", command, result).isEqualTo(expectedExitCode);
    return result;
  }
}
