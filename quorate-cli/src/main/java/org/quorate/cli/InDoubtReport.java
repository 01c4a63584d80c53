package org.quorate.cli;

import com.google.protobuf.ByteString;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.HexFormat;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quorate.api.TransactionId;
import org.quorate.client.revival.InDoubtList;
import org.quorate.protocol.Keys;

/** Prints the transactions that a revival may have left half applied, one on each line. */
final class InDoubtReport {
  private InDoubtReport() {}

  static void printReport(InDoubtList list, PrintWriter output) {
    output.println("Transactions that may be half applied, with the keys that still show them:");
    list.transactions().forEach(transaction -> output.println(formatLine(list, transaction)));
    output.println(
        "The list omits the commits before %s; --since lists earlier ones."
            .formatted(Instant.EPOCH.plus(list.minTimestamp(), ChronoUnit.MICROS)));
    list.omissions().forEach(omission -> output.println("The list omits " + omission + "."));
    output.flush();
  }

  private static String formatLine(InDoubtList list, InDoubtList.Transaction transaction) {
    boolean hasLostWrite = !Collections.disjoint(list.lostWriteIds(), transaction.ids());
    return "  %s %s %s"
        .formatted(
            hasLostWrite ? "incomplete" : transaction.isCommitted() ? "committed" : "undecided",
            transaction.ids().isEmpty()
                ? "(ID lost)"
                : joinSorted(transaction.ids().stream().map(TransactionId::toString)),
            joinSorted(transaction.keys().stream().map(InDoubtReport::formatKey)))
        .stripTrailing();
  }

  private static String joinSorted(Stream<String> words) {
    return words.sorted().collect(Collectors.joining(" "));
  }

  /** A tombstone keeps only the hash of its key. */
  private static String formatKey(ByteString key) {
    return Keys.isHashedKey(key)
        ? "(deleted " + HexFormat.of().formatHex(key.toByteArray()) + ")"
        : '"' + TextForms.escapeText(key.toStringUtf8()) + '"';
  }
}
