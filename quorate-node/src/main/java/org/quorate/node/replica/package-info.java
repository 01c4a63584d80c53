/** This node's replicas, their states, and the evidence that stops them. */
@NullMarked
package org.quorate.node.replica;

import org.jspecify.annotations.NullMarked;
