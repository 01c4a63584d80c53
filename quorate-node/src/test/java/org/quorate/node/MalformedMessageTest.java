package org.quorate.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.api.Invite;
import org.quorate.api.TransactionId;
import org.quorate.protocol.Keys;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Repair;

/** A real node and a message that fails in its handler. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MalformedMessageTest {
  /** The value of a receipt that does not parse. */
  private static final ByteString MALFORMED_VALUE = ByteString.copyFromUtf8("?");

  private QuorateNode node;
  private LoopbackClient client;

  @BeforeEach
  void startNode(@TempDir Path directory) throws IOException {
    NodeConfig config = TestNodes.createConfig(directory).build();
    QuorateNode.createNetwork(
        config,
        Invite.DEFAULT_GENESIS.toBuilder().setEligibilityMillis(0).setSingleNode(true).build());
    node = QuorateNode.start(config);
    client = new LoopbackClient(node.getInvite());
    client.putValue("key", "old");
  }

  @AfterEach
  void stopNode() {
    client.close();
    node.close();
  }

  @Test
  void storesNothingOfMessageThatFailsAfterWrite() throws Exception {
    Record.Builder valid =
        Record.newBuilder()
            .setKey(Keys.encodeKey("key"))
            .setVersion(2)
            .setTimestamp(1)
            .setValue(ByteString.copyFromUtf8("half"));
    TransactionId id = TransactionId.create(System.currentTimeMillis(), new Random(1));
    Record.Builder malformed =
        Record.newBuilder()
            .setKey(Keys.getReceiptKey(ByteString.copyFrom(id.toByteArray())))
            .setVersion(1)
            .setValue(MALFORMED_VALUE);

    client.sendMessage(
        node.getPeer(),
        Message.newBuilder()
            .setRepair(Repair.newBuilder().addRecords(valid).addRecords(malformed)));

    assertThat(client.getValue("key")).isEqualTo("old");
  }
}
