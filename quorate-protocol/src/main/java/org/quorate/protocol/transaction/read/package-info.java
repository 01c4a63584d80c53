/** Reads that take no locks. */
@NullMarked
package org.quorate.protocol.transaction.read;

import org.jspecify.annotations.NullMarked;
