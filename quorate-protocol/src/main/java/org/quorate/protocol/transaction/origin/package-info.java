/** What restores, imports and adoptions mean for a transaction ID. */
@NullMarked
package org.quorate.protocol.transaction.origin;

import org.jspecify.annotations.NullMarked;
