package org.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.quorate.api.Invite;

class ConnectionTest {
  @Test
  void endsOperationAfterTimeoutWhenItsTaskThrows() throws IOException {
    try (DatagramSocket silentSocket = new DatagramSocket(new InetSocketAddress("127.0.0.1", 0))) {
      Invite invite =
          Invite.create(
              List.of("127.0.0.1:" + silentSocket.getLocalPort()), Invite.DEFAULT_GENESIS);
      ClientConnection connection = new ClientConnection(invite, ClientOptions.DEFAULT);
      Runnable failingTask =
          () -> {
            throw new IllegalStateException("injected defect");
          };
      try {
        CompletableFuture<String> result =
            connection.startOperation(
                "unknown",
                /* timeoutMillis= */ 10,
                (session, callback) -> connection.getScheduler().schedule(0, failingTask));

        assertThat(result).succeedsWithin(Duration.ofSeconds(30)).isEqualTo("unknown");
      } finally {
        connection.close(/* timeoutMillis= */ 0);
      }
    }
  }
}
