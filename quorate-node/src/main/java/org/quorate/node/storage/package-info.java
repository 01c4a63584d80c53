/**
 * Durable state of a node: the data directory and the ordered store inside it.
 *
 * <p>{@link org.quorate.node.storage.SqliteStorage} appends each batch of writes to a redo log,
 * serves recent writes from an in-memory overlay, and checkpoints the overlay into a row table in
 * the background. The table is an SQLite database, which a {@link
 * org.quorate.node.storage.SqliteEngine} opens. See docs/storage.md for the format.
 */
@NullMarked
package org.quorate.node.storage;

import org.jspecify.annotations.NullMarked;
