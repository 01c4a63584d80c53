/**
 * Calls to single peers and to quorums: retransmission, round-trip estimates and route requests.
 */
@NullMarked
package org.quorate.protocol.rpc;

import org.jspecify.annotations.NullMarked;
