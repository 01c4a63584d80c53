/** Shard management: replicas, heartbeats, handoff, restart, reconciliation and retention. */
@NullMarked
package org.quorate.node.shard;

import org.jspecify.annotations.NullMarked;
