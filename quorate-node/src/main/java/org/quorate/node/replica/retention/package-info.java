/** Advances the retention watermarks (R10), and deletes the rows that no replica needs. */
@NullMarked
package org.quorate.node.replica.retention;

import org.jspecify.annotations.NullMarked;
