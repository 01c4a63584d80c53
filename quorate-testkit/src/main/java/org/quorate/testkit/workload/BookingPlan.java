package org.quorate.testkit.workload;

import java.util.List;
import java.util.Map;

/**
 * What one booking does.
 *
 * @param amounts the amount of each record, by index. Those outside ledgers sum to zero.
 * @param readSteps the keys of each successive read. The other records get guarded updates.
 * @param functionMillis how long the function runs after its reads
 * @param declines whether the function then declines
 */
record BookingPlan(
    Map<Integer, Long> amounts,
    List<List<String>> readSteps,
    int functionMillis,
    boolean declines) {}
