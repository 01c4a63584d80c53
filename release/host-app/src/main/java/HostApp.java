import com.google.common.base.Preconditions;
import com.google.protobuf.Timestamp;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.quorate.client.Codec;
import org.quorate.client.QuorateClient;
import org.quorate.client.RecordClient;
import org.quorate.client.http.QuorateHttpClient;
import org.quorate.testcluster.TestCluster;

/** Commits and reads a record in a process that has other versions of Quorate's libraries. */
public final class HostApp {
  private HostApp() {}

  /** Throws unless both work. The arguments are a gateway's URL and the file with its invite. */
  public static void main(String[] arguments) throws IOException {
    String expected = Timestamp.getDescriptor().getName() + new SHA256Digest().getAlgorithmName();
    try (TestCluster cluster = TestCluster.start(3)) {
      QuorateClient client = cluster.connectClient();
      client.runTransaction(
          client.createTransactionId(), transaction -> transaction.put("key", expected));
      String actual = Codec.STRING.decodeRecord(client.getRecord("key"));
      Preconditions.checkState(expected.equals(actual), "read %s, expected %s", actual, expected);
    }
    List<URI> gateways = List.of(URI.create(arguments[0]));
    String invite = Files.readString(Path.of(arguments[1]));
    try (RecordClient client = QuorateHttpClient.connect(gateways, invite)) {
      long version = client.getRecord("key").getVersion();
      client.runTransaction(transaction -> transaction.put("key", expected));
      Preconditions.checkState(
          client.getRecord("key").getVersion() == version + 1, "the commit over HTTP has failed");
    }
  }
}
