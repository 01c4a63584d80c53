package org.quorate.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.testkit.bench.MachineLog.Phase;
import org.quorate.testkit.bench.MachineLog.PhaseTime;
import org.quorate.testkit.bench.MachineLog.Sample;

class MachineTimeReportTest {
  @Test
  void timesPhaseOnTheMachinesThatTakePart() {
    // Client machine i loads for i + 1 seconds. The last has no idle time, and machine 10 has
    // nodes.
    List<MachineLog> machines =
        IntStream.rangeClosed(0, 10).mapToObj(MachineTimeReportTest::createLog).toList();
    ObjectNode table = JsonNodeFactory.instance.objectNode();

    new MachineTimeReport(machines).addFields(table);

    assertThat(List.of("p50_ms", "p90_ms", "last_ms"))
        .map(field -> table.at("/setup_phases/load/" + field).asInt())
        .containsExactly(5_000, 9_000, 10_000);
    assertThat(table.at("/setup_phases/load/last_shares")).hasToString("[9]");
    assertThat(table.at("/setup_phases/load/last_machines/withheld").asDouble()).isEqualTo(0.75);
    assertThat(table.at("/setup_phases/load/client_machines/idle").asDouble()).isEqualTo(0.675);
    assertThat(table.at("/setup_phases/load/node_machines/idle").asDouble()).isEqualTo(0.75);
  }

  @Test
  void parsesTheProcFiles() {
    Sample sample =
        MachineSampler.parseSample(
            9,
            List.of("cpu  1 2 4 8 16 32 64 128 0 0", "cpu0 0 0 0 0 0 0 0 0 0 0"),
            List.of("Udp: InErrors RcvbufErrors", "Udp: 6 5", "UdpLite: InErrors", "UdpLite: 0"));

    assertThat(sample).isEqualTo(new Sample(9, 3, 100, 16, 128, 8, 5));
  }

  private static MachineLog createLog(int index) {
    int withheld = index == 9 ? 3 : 0;
    return new MachineLog(
        index,
        index == 10,
        index < 10,
        List.of(new PhaseTime(Phase.LOAD, 0, (index + 1) * 1_000_000L)),
        IntStream.rangeClosed(0, 11)
            .mapToObj(
                second ->
                    new Sample(
                        second * 1_000_000L,
                        second,
                        0,
                        0,
                        (long) withheld * second,
                        (3L - withheld) * second,
                        0))
            .toList(),
        List.of());
  }
}
