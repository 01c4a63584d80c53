/** The client's side of the protocol: one call for each transaction, read or watch. */
@NullMarked
package org.quorate.protocol.transaction;

import org.jspecify.annotations.NullMarked;
