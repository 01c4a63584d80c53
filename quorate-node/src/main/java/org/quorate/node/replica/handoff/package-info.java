/** Plans, stages and elects a configuration's successors. */
@NullMarked
package org.quorate.node.replica.handoff;

import org.jspecify.annotations.NullMarked;
