/** The rounds of one attempt to commit. */
@NullMarked
package org.quorate.protocol.transaction.commit;

import org.jspecify.annotations.NullMarked;
