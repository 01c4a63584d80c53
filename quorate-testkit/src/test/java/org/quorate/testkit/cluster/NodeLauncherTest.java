package org.quorate.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class NodeLauncherTest {
  @Test
  void selectsTheFirstCompilerAheadOfOwnOptionsOnlyIfNodesOutnumberCores() {
    NodeLauncher launcher = new NodeLauncher(List.of("-Xmx2g"), List.of(), List.of());
    int coreCount = Runtime.getRuntime().availableProcessors();

    assertThat(launcher.withCompilerFor(coreCount)).isEqualTo(launcher);
    assertThat(launcher.withCompilerFor(coreCount + 1).javaOptions())
        .containsExactly("-XX:TieredStopAtLevel=1", "-Xmx2g");
  }
}
