package org.quorate.protocol.runtime;

import com.google.common.collect.ImmutableList;
import java.util.List;
import org.quorate.protocol.Peer;

/** The addresses through which a peer enters the network. They may change. No method blocks. */
public interface BootstrapPeers {
  /** Returns the peers whose addresses are known now. */
  List<Peer> getPeers();

  /** Returns the addresses, as HOST:PORT, whose host has not resolved so far. */
  default List<String> getUnresolvedAddresses() {
    return ImmutableList.of();
  }
}
