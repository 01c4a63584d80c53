package org.quorate.node.dht;

import org.quorate.protocol.Peer;

/**
 * What the host knows about a node's address.
 *
 * @param configured the node's key with its advertise addresses, or else its local ones
 * @param learnsAddress whether an address that peers observe may replace the configured one
 * @param mappedPort the external port that a router forwards to the node, or 0
 */
public record AddressPolicy(Peer configured, boolean learnsAddress, int mappedPort) {}
