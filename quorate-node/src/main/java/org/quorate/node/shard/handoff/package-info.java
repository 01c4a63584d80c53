/** Plans, stages and elects a configuration's successors. */
@NullMarked
package org.quorate.node.shard.handoff;

import org.jspecify.annotations.NullMarked;
