/** Copies and reconciles a shard's rows between nodes. */
@NullMarked
package org.quorate.node.sync;

import org.jspecify.annotations.NullMarked;
