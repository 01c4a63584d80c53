/** The owner of decision records: attempts' registers, recovery and receipts. */
@NullMarked
package org.quorate.node.decision;

import org.jspecify.annotations.NullMarked;
