/** Subscriptions that report a snapshot after each change. */
@NullMarked
package org.quorate.protocol.transaction.watch;

import org.jspecify.annotations.NullMarked;
