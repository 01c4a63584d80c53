package org.quorate.testkit.simulation.invariant;

import java.util.HashMap;
import java.util.Map;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.runtime.SimulationFailure;

/** Fails the simulation when one key is seen with two values. */
final class WriteOnceMap<K, V> {
  private record Observation<V>(V value, SimulatedHost sender) {}

  private final String failureKind;
  private final Map<K, Observation<V>> observations = new HashMap<>();

  WriteOnceMap(String failureKind) {
    this.failureKind = failureKind;
  }

  void checkValue(K key, V value, SimulatedHost sender) {
    Observation<V> first = observations.putIfAbsent(key, new Observation<>(value, sender));
    if (first != null && !first.value().equals(value)) {
      throw new SimulationFailure(
          failureKind,
          "%s is %s according to %s, but %s according to %s"
              .formatted(key, first.value(), first.sender(), value, sender));
    }
  }
}
