package org.quorate.node;

import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.BootstrapPeers;
import org.quorate.protocol.wire.Genesis;

/**
 * What a node's state machine needs besides its environment and store.
 *
 * @param self this node's key and advertised address
 * @param storeAuthentic false if the store was copied or restored (R7)
 */
public record NodeSettings(
    Peer self, Genesis genesis, BootstrapPeers bootstrapPeers, boolean storeAuthentic) {}
