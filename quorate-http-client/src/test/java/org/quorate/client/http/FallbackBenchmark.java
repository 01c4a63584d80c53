package org.quorate.client.http;

import static com.google.common.base.Preconditions.checkState;

import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.quorate.api.Invite;
import org.quorate.api.Permission;
import org.quorate.api.TransactionResult;
import org.quorate.client.CredentialIssuer;
import org.quorate.client.QuorateClient;
import org.quorate.client.RecordClient;

/**
 * Times a new member's bookings of 3 records. Arguments: a full invite's file, a gateway's URL, the
 * client (udp, http or fallback) and the bytes of a value. The fallback client gets no UDP answer.
 */
public final class FallbackBenchmark {
  private static final int BOOKING_COUNT = 12;

  private FallbackBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    String subject = UUID.randomUUID().toString();
    Invite member =
        new CredentialIssuer(Invite.parse(Files.readString(Path.of(arguments[0]))))
            .createMemberInvite(
                subject, List.of(Permission.parse("read,write:" + subject + "*")), null);
    List<URI> gateways = List.of(URI.create(arguments[1]));
    List<String> keys = List.of(subject + "/0", subject + "/1", subject + "/2");
    long[] durationsMillis = new long[BOOKING_COUNT];
    long startNanos = System.nanoTime();
    try (DatagramSocket silentNode = new DatagramSocket(0, InetAddress.getLoopbackAddress());
        RecordClient client =
            switch (arguments[2]) {
              case "udp" -> QuorateClient.connect(member);
              case "http" -> QuorateHttpClient.connect(gateways, member.encode());
              case "fallback" ->
                  FallbackClient.connect(
                      member.withBootstrapAddresses(
                          List.of("127.0.0.1:" + silentNode.getLocalPort())),
                      gateways);
              default -> throw new IllegalArgumentException("unknown client " + arguments[2]);
            }) {
      for (int index = 0; index < BOOKING_COUNT; index++) {
        String value = Integer.toString(index % 10).repeat(Integer.parseInt(arguments[3]));
        TransactionResult result =
            client.runTransaction(
                transaction ->
                    transaction.getAll(keys).keySet().forEach(key -> transaction.put(key, value)));
        checkState(result.isCommitted(), "booking %s has the result %s", index, result);
        durationsMillis[index] = (System.nanoTime() - startNanos) / 1_000_000;
        startNanos = System.nanoTime();
      }
      checkState(
          client.getRecord(keys.get(0)).getVersion() == BOOKING_COUNT, "wrong final version");
    }
    Arrays.sort(durationsMillis, 1, BOOKING_COUNT);
    System.out.printf(
        "%s: first booking %s ms, median of later ones %s ms%n",
        arguments[2], durationsMillis[0], durationsMillis[BOOKING_COUNT / 2]);
  }
}
