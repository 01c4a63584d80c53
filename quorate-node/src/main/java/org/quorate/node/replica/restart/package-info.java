/** Resumption after a restart, and the probes that find forks and conflicts. */
@NullMarked
package org.quorate.node.replica.restart;

import org.jspecify.annotations.NullMarked;
