package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Invite;
import org.quorate.testcluster.TestCluster;

/** Host names that fail and change, through a hosts file that replaces DNS in a child process. */
@Tag("slow")
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HostNameTest {
  private static final String HOST_NAME = "seed.test";

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "node --data-directory node --listen 127.0.0.1:0 --metrics-listen",
        "gateway --listen"
      })
  void becomesReadyOnlyOnceBootstrapNameLeadsToNode(String command) throws Exception {
    try (TestCluster cluster = TestCluster.start(3)) {
      Invite invite = cluster.getInvite();
      String address = invite.getBootstrapAddresses().get(0).replace("127.0.0.1", HOST_NAME);
      Files.writeString(
          directory.resolve("invite"), invite.withBootstrapAddresses(List.of(address)).encode());
      Path hostsFile = Files.writeString(directory.resolve("hosts"), "");
      int port = findFreePort();
      Process process = startProcess(command + " 127.0.0.1:" + port + " --invite invite");
      try {
        waitForStatus(process, port, "live");
        Thread.sleep(2_000);
        assertThat(fetchStatusCode(port, "ready")).isEqualTo(503);
        Files.writeString(hostsFile, "127.0.0.2 " + HOST_NAME);
        Thread.sleep(4_000);
        assertThat(fetchStatusCode(port, "ready")).isEqualTo(503);

        Files.writeString(hostsFile, "127.0.0.1 " + HOST_NAME);

        waitForStatus(process, port, "ready");
      } finally {
        process.destroyForcibly().waitFor();
      }
    }
  }

  private Process startProcess(String arguments) throws IOException {
    List<String> command =
        Lists.newArrayList(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Djdk.net.hosts.file=hosts",
            "-Dsun.net.inetaddr.ttl=0",
            "-Djava.security.properties="
                + Files.writeString(
                    directory.resolve("security"), "networkaddress.cache.negative.ttl=0"),
            "-cp",
            System.getProperty("java.class.path"),
            QuorateCommand.class.getName());
    command.addAll(Splitter.on(' ').splitToList(arguments));
    return new ProcessBuilder(command)
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("log").toFile())
        .start();
  }

  private void waitForStatus(Process process, int port, String check) throws Exception {
    while (fetchStatusCode(port, check) != 200) {
      assertThat(process.isAlive()).as(Files.readString(directory.resolve("log"))).isTrue();
      Thread.sleep(200);
    }
  }

  private static int fetchStatusCode(int port, String check) {
    try {
      URI uri = URI.create("http://127.0.0.1:" + port + "/health/" + check);
      return ((HttpURLConnection) uri.toURL().openConnection()).getResponseCode();
    } catch (IOException exception) {
      return 0;
    }
  }

  private static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
