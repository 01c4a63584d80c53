package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.api.Invite;
import org.quorate.protocol.Release;
import org.quorate.protocol.files.DurableFiles;
import org.quorate.protocol.runtime.Counters;
import org.quorate.testcluster.TestCluster;
import org.quorate.transport.EventLoop;
import org.quorate.transport.Membership;
import org.quorate.transport.TransportOptions;
import org.quorate.transport.UdpEndpoint;

/**
 * One of three owners runs this release, and a node of the invite answers with the previous wire
 * version.
 */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RecoverDuringUpgradeTest {
  @Test
  void revivesNothingWhileNodeOfOtherWireVersionAnswers(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = TestCluster.start(3);
        EventLoop loop = EventLoop.start("older-node")) {
      Invite invite = cluster.getInvite();
      Path inviteFile = directory.resolve("invite");
      cluster.stopNode(1);
      cluster.stopNode(2);
      try (UdpEndpoint olderNode =
          UdpEndpoint.open(
              loop,
              new InetSocketAddress("127.0.0.1", 0),
              Membership.createClient(invite),
              new Counters(),
              TransportOptions.DEFAULT.withWireVersion(Release.WIRE_VERSION - 1))) {
        olderNode.start((sender, message) -> {});
        String address = olderNode.getLocalPeer().formatAddress();
        Invite extended =
            invite.withBootstrapAddresses(List.of(invite.getBootstrapAddresses().get(0), address));
        DurableFiles.replaceFile(inviteFile, extended.encode().getBytes(UTF_8));

        CommandResult result =
            CommandResult.runCommand("recover", "--invite=" + inviteFile, "--wait=8s", "--yes");

        assertThat(result.exitCode()).as("%s", result).isEqualTo(ExitCodes.ERROR);
        assertThat(result.errors()).contains(address, "upgrade or stop");
        assertThat(result.output()).doesNotContain("merged");
      }
    }
  }
}
