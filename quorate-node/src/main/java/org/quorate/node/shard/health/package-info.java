/** Heartbeats between co-owners, and failure detection. */
@NullMarked
package org.quorate.node.shard.health;

import org.jspecify.annotations.NullMarked;
