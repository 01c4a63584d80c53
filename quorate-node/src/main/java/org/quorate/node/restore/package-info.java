/** The operator's revival of a shard, and the archive of rows that no replica holds. */
@NullMarked
package org.quorate.node.restore;

import org.jspecify.annotations.NullMarked;
