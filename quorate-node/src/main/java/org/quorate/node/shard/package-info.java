/** Assembles the services that manage replicas, and reports their status. */
@NullMarked
package org.quorate.node.shard;

import org.jspecify.annotations.NullMarked;
