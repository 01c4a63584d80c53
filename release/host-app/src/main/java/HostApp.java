import com.google.common.base.Preconditions;
import com.google.protobuf.Timestamp;
import java.io.IOException;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.quorate.client.Codec;
import org.quorate.client.QuorateClient;
import org.quorate.testcluster.TestCluster;

/** Commits and reads a record in a process that has other versions of Quorate's libraries. */
public final class HostApp {
  private HostApp() {}

  /** Throws unless the app's libraries and Quorate both work. */
  public static void main(String[] arguments) throws IOException {
    String expected = Timestamp.getDescriptor().getName() + new SHA256Digest().getAlgorithmName();
    try (TestCluster cluster = TestCluster.start(3)) {
      QuorateClient client = cluster.connectClient();
      client.runTransaction(
          client.createTransactionId(), transaction -> transaction.put("key", expected));
      String actual = Codec.STRING.decodeRecord(client.getRecord("key"));
      Preconditions.checkState(expected.equals(actual), "read %s, expected %s", actual, expected);
    }
  }
}
