package org.quorate.testkit.scenario;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.quorate.api.Permission;
import org.quorate.api.Principal;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.SimulatedClient;

/** A lending app whose members have credentials. Every record starts at version 1. */
abstract class MemberScenario extends Scenario {
  static final String CALENDAR = "calendar/drill";
  static final String BAN = "ban/ada";
  static final String DEPOSIT = "deposit/ada";
  static final String OTHER_DEPOSIT = "deposit/bob";
  static final String HISTORY = "history/ada";
  static final String SECRET = "secret/code";
  static final Map<String, String> RECORDS =
      Map.of(
          CALENDAR,
          "free",
          BAN,
          "no",
          DEPOSIT,
          "50",
          OTHER_DEPOSIT,
          "70",
          HISTORY,
          "a",
          SECRET,
          "4711");

  static Principal createMember(String subject) {
    return createMember(
        subject,
        "read,write:calendar/*",
        "read:ban/*",
        "read,debit:deposit/" + subject,
        "credit:deposit/*",
        "append:history/" + subject,
        "write:inbox/*");
  }

  static Principal createMember(String subject, String... permissions) {
    return Principal.createMember(subject, Stream.of(permissions).map(Permission::parse).toList());
  }

  static TransactionRequest.Builder createPayment(long debit, long credit) {
    return TransactionRequest.newBuilder()
        .add(DEPOSIT, -debit, Long.MIN_VALUE, Long.MAX_VALUE)
        .add(OTHER_DEPOSIT, credit, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  final void startLendingCluster(int nodeCount) {
    startLendingCluster(nodeCount, createSettings());
  }

  final void startLendingCluster(int nodeCount, ClusterSettings settings) {
    startCluster(nodeCount, settings);
    writeRecords(RECORDS);
  }

  final SimulatedClient addMember(String subject) {
    return cluster.addClient(createMember(subject));
  }

  /** Ends a scenario in which one commit has written {@code changed}, and nothing else changed. */
  final void verifyChanges(Map<String, String> changed) {
    Map<String, VersionedValue> expected = new HashMap<>();
    RECORDS.forEach((key, value) -> expected.put(key, createValue(1, value)));
    changed.forEach(
        (key, value) -> expected.put(key, createValue(RECORDS.containsKey(key) ? 2 : 1, value)));
    verifyRecords(expected);
  }
}
