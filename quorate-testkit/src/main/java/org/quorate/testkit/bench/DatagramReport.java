package org.quorate.testkit.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import org.quorate.testkit.bench.DatagramAccount.Party;
import org.quorate.testkit.workload.Measurements;
import org.quorate.transport.TransportCounters;

/** The part of the time table that counts the datagrams for a booking. */
final class DatagramReport {
  private DatagramReport() {}

  /** Adds the {@code total} of each party and, in a simulated run, the counts {@code by_type}. */
  static void addDatagrams(ObjectNode target, ShareResult result, long bookingCount) {
    Measurements measurements = result.measurements();
    if (!measurements.selectCounts(DatagramAccount.PREFIX).isEmpty()) {
      for (Party party : Party.values()) {
        addAccount(target, party, measurements, bookingCount * DatagramAccount.UNIT);
      }
      return;
    }
    // A node counts a datagram before the injected loss, and an observer after it.
    long replyCount =
        Math.round(
            measurements.getCount("observer." + TransportCounters.DATAGRAMS_RECEIVED)
                / (1 - result.settings().profile().network().lossFraction()));
    String sent = TransportCounters.DATAGRAMS_SENT;
    addTotal(target, Party.NODES, measurements.getCount("node." + sent) - replyCount, bookingCount);
    addTotal(target, Party.CLIENTS, measurements.getCount("client." + sent), bookingCount);
    addTotal(
        target,
        Party.OBSERVERS,
        measurements.getCount("observer." + sent) + replyCount,
        bookingCount);
  }

  private static void addAccount(
      ObjectNode target, Party party, Measurements measurements, long divisor) {
    SortedMap<String, Long> counts =
        measurements.selectCounts(DatagramAccount.PREFIX + formatName(party) + ".");
    long total = counts.values().stream().mapToLong(Long::longValue).sum();
    ObjectNode types = addTotal(target, party, total, divisor).putObject("by_type");
    counts.entrySet().stream()
        .filter(count -> count.getValue() > 0)
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .forEach(count -> types.put(count.getKey(), Report.divide(count.getValue(), divisor)));
  }

  private static ObjectNode addTotal(ObjectNode target, Party party, long count, long divisor) {
    return target.putObject(formatName(party)).put("total", Report.divide(count, divisor));
  }

  private static String formatName(Party party) {
    return party.name().toLowerCase(Locale.ROOT);
  }
}
