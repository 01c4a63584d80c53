package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The generations that the JVM chooses under the flags of the launcher script. */
class LauncherHeapTest {
  @ParameterizedTest
  @ValueSource(strings = {"node", "node --nodes 16", "gateway"})
  void leavesHalfOfAnyHeapToOldGeneration(String arguments) throws Exception {
    // Maven runs in the module's directory, and the quick test runner in the repository's.
    Path script = Path.of("src/main/sh/quorate");
    script = Files.exists(script) ? script : Path.of("quorate-cli").resolve(script);
    for (String heapSize : List.of("128m", "256m", "512m", "640m", "4g")) {
      ProcessBuilder builder = new ProcessBuilder("sh", "-c", "sh " + script + " " + arguments);
      builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
      builder
          .environment()
          .put("QUORATE_JAVA_OPTIONS", "-Xmx" + heapSize + " -XX:+PrintFlagsFinal -version");
      Process process = builder.redirectErrorStream(true).start();
      String flags = new String(process.getInputStream().readAllBytes(), UTF_8);

      assertThat(process.waitFor()).as(flags).isZero();
      assertThat(parseFlag(flags, "MaxNewSize"))
          .as("MaxNewSize with -Xmx%s", heapSize)
          .isLessThanOrEqualTo(parseFlag(flags, "MaxHeapSize") / 2);
    }
  }

  private static long parseFlag(String flags, String name) {
    Matcher matcher = Pattern.compile(" " + name + " += (\\d+)").matcher(flags);
    assertThat(matcher.find()).as(name).isTrue();
    return Long.parseLong(matcher.group(1));
  }
}
