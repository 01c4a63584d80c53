/** Heartbeats between co-owners, and failure detection. */
@NullMarked
package org.quorate.node.replica.health;

import org.jspecify.annotations.NullMarked;
