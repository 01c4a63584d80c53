/** Paxos phases on an attempt's register, and the proof of its outcome. */
@NullMarked
package org.quorate.protocol.transaction.paxos;

import org.jspecify.annotations.NullMarked;
