package org.quorate.node.replica;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.node.dht.PeerDirectory;
import org.quorate.node.state.NodeStore;
import org.quorate.node.state.ReadMarks;
import org.quorate.node.state.RowStore;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.Genesis;
import org.quorate.protocol.wire.Message;

/** What the parts of shard management share. */
public record ShardContext(
    PeerContext peer,
    NodeStore store,
    RowStore rows,
    ReadMarks readMarks,
    ReplicaTable replicas,
    StartLineage lineage,
    PeerDirectory directory,
    Genesis genesis,
    Availability availability,
    AddressBook addresses,
    BackgroundBudget budget) {

  /** Asks the DHT whether a silent {@code owner} has moved. */
  public void lookUpAddress(Peer owner) {
    directory.findPeer(owner, current -> addresses.recordAddress(owner, current));
  }

  /** Sends {@code request} to {@code owner} until it is answered. */
  public Timer call(
      Peer owner,
      Message.Builder request,
      long timeoutMillis,
      Consumer<@Nullable Message> callback) {
    return peer.requester().call(owner, request, timeoutMillis, callback);
  }

  public boolean isSelf(Peer other) {
    return other.publicKey().equals(replicas.getSelf().publicKey());
  }

  public long getMonotonicMillis() {
    return peer.getMonotonicMillis();
  }

  /** Returns whether {@code key} names a decision record that is deleted here (R10). */
  public boolean isDeletedReceipt(ByteString key) {
    if (!Keys.isReceiptKey(key)) {
      return false;
    }
    Replica replica = replicas.findActiveReplica(Keys.computePosition(key));
    return replica != null && replica.isBelowDeleteWatermark(Keys.getTransactionId(key));
  }
}
