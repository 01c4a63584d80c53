/** Copies and reconciles a shard's rows between nodes. */
@NullMarked
package org.quorate.node.shard.copy;

import org.jspecify.annotations.NullMarked;
