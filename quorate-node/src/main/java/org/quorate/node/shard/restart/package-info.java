/** Resumption after a restart, rollback and fork detection, and revival (R7). */
@NullMarked
package org.quorate.node.shard.restart;

import org.jspecify.annotations.NullMarked;
