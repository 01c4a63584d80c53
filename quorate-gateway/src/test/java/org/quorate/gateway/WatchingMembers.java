package org.quorate.gateway;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Stopwatch;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.quorate.api.Invite;
import org.quorate.api.Permission;
import org.quorate.client.CredentialIssuer;
import org.quorate.client.QuorateClient;

/**
 * Members that each watch a record of their own and one of their neighborhood through a gateway.
 */
public final class WatchingMembers implements AutoCloseable {
  private static final int NEIGHBORHOOD_SIZE = 100;

  private final CredentialIssuer issuer;
  private final QuorateClient operator;
  private final URI gateway;
  private final String prefix = UUID.randomUUID().toString().substring(0, 8);
  private final List<BufferedReader> streams = new ArrayList<>();

  WatchingMembers(Invite invite, URI gateway) throws IOException {
    issuer = new CredentialIssuer(invite);
    operator = QuorateClient.connect(invite);
    this.gateway = gateway;
  }

  /**
   * Runs the benchmark. Arguments: a full invite's file, a gateway's URL, the number of members,
   * and the bytes of each successive change.
   */
  public static void main(String[] arguments) throws Exception {
    Invite invite = Invite.parse(Files.readString(Path.of(arguments[0])));
    try (WatchingMembers members = new WatchingMembers(invite, URI.create(arguments[1]))) {
      Stopwatch stopwatch = Stopwatch.createStarted();
      members.openWatches(Integer.parseInt(arguments[2]));
      System.out.println("opened all watches in " + stopwatch);
      for (String valueBytes : List.of(arguments).subList(3, arguments.length)) {
        stopwatch.reset().start();
        members.deliverChange(Integer.parseInt(valueBytes));
        System.out.println("delivered " + valueBytes + " bytes to all in " + stopwatch);
      }
    }
  }

  /** Opens one neighborhood's watches at a time, and waits for their first events. */
  void openWatches(int memberCount) throws IOException {
    for (int index = 0; index < memberCount; index++) {
      List<Permission> rights =
          List.of(
              Permission.parse("read,write:" + prefix + "/*"),
              Permission.parse("read,append:ledger/" + index),
              Permission.parse("read,debit:deposit/" + index));
      String invite = issuer.createMemberInvite("member-" + index, rights, null).encode();
      String request =
          "GET /v1/watch?key=%s&key=ledger/%s HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n"
              .formatted(getSharedKey(index), index, invite);
      Socket socket = new Socket(gateway.getHost(), gateway.getPort());
      socket.getOutputStream().write(request.getBytes(UTF_8));
      streams.add(new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)));
      if (streams.size() % NEIGHBORHOOD_SIZE == 0 || streams.size() == memberCount) {
        waitForText(
            streams.subList(index - index % NEIGHBORHOOD_SIZE, streams.size()), "\"records\"");
      }
    }
  }

  /** Changes every neighborhood's record, and waits until each member has the new value. */
  void deliverChange(int valueBytes) throws IOException {
    String marker = UUID.randomUUID().toString();
    String value = "x".repeat(valueBytes - marker.length()) + marker;
    for (int index = 0; index < streams.size(); index += NEIGHBORHOOD_SIZE) {
      String key = getSharedKey(index);
      var result = operator.runTransaction(transaction -> transaction.put(key, value));
      checkState(result.isCommitted(), "the change of %s has the result %s", key, result);
    }
    waitForText(streams, marker);
  }

  @Override
  public void close() throws IOException {
    operator.close();
    for (BufferedReader stream : streams) {
      stream.close();
    }
  }

  private String getSharedKey(int memberIndex) {
    return prefix + "/" + memberIndex / NEIGHBORHOOD_SIZE;
  }

  /** Reads the streams in turn, because a gateway disconnects one that is not read. */
  private static void waitForText(List<BufferedReader> streams, String text) throws IOException {
    List<BufferedReader> waiting = streams;
    while (!waiting.isEmpty()) {
      List<BufferedReader> remaining = new ArrayList<>();
      boolean hasInput = false;
      for (BufferedReader stream : waiting) {
        // Only a blocking read detects the end of a stream.
        boolean isRead = stream.ready() || (!hasInput && remaining.size() == waiting.size() - 1);
        String line = isRead ? stream.readLine() : "";
        checkState(line != null && !line.contains("\"error\""), "a watch has ended with %s", line);
        hasInput |= isRead;
        if (!line.contains(text)) {
          remaining.add(stream);
        }
      }
      waiting = remaining;
    }
  }
}
