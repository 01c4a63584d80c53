/**
 * Runs the booking workload on PostgreSQL, etcd or ZooKeeper. The {@code compare} script starts the
 * members.
 */
@NullMarked
package org.quorate.benchmarks.peers;

import org.jspecify.annotations.NullMarked;
