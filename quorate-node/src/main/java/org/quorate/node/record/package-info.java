/** The owner of records: locks, reads, watches, exports and large values. */
@NullMarked
package org.quorate.node.record;

import org.jspecify.annotations.NullMarked;
