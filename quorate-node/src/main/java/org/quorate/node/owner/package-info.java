/** What the record owner and the decision owner share. */
@NullMarked
package org.quorate.node.owner;

import org.jspecify.annotations.NullMarked;
