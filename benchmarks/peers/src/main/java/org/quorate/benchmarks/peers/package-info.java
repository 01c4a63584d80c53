/**
 * Runs the booking workload on PostgreSQL or etcd. The {@code compare} script starts the members.
 */
@NullMarked
package org.quorate.benchmarks.peers;

import org.jspecify.annotations.NullMarked;
