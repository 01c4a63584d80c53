/** Uploads and downloads of large values. */
@NullMarked
package org.quorate.protocol.transaction.value;

import org.jspecify.annotations.NullMarked;
