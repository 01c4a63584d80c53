package org.quorate.testkit.cluster;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Builds the command lines of nodes of this build.
 *
 * @param javaOptions JVM flags that add to or override those of the launcher script
 * @param initArguments extra arguments of {@code quorate init}
 * @param nodeArguments extra arguments of {@code quorate node}
 * @param listenPortOffset if not 0, a node only advertises its address, where the caller runs a
 *     relay, and listens this many ports above it
 * @param wrapper a command that gets the listen address and then a command line to execute; empty
 *     to execute the command line directly
 */
public record NodeLauncher(
    List<String> javaOptions,
    List<String> initArguments,
    List<String> nodeArguments,
    int listenPortOffset,
    List<String> wrapper) {
  /** Starts nodes with their default settings. */
  public static final NodeLauncher DEFAULT = new NodeLauncher(List.of(), List.of(), List.of());

  private static final String MAIN_CLASS = "org.quorate.cli.QuorateCommand";

  /** Creates a launcher whose nodes listen on the addresses that they advertise. */
  public NodeLauncher(
      List<String> javaOptions, List<String> initArguments, List<String> nodeArguments) {
    this(javaOptions, initArguments, nodeArguments, 0, List.of());
  }

  /** Returns a copy whose nodes also get {@code arguments}. */
  public NodeLauncher withNodeArguments(List<String> arguments) {
    return new NodeLauncher(
        javaOptions,
        initArguments,
        Stream.concat(nodeArguments.stream(), arguments.stream()).toList(),
        listenPortOffset,
        wrapper);
  }

  /** Returns a copy whose nodes are in the zone {@code name}, unless that is empty. */
  public NodeLauncher withZone(String name) {
    return name.isEmpty() ? this : withNodeArguments(List.of("--zone=" + name));
  }

  /**
   * Returns a copy for {@code nodeCount} nodes on this machine. If they outnumber its cores, they
   * do without the optimizing compiler and its warm-up, unless {@link #javaOptions} enable it.
   */
  public NodeLauncher withCompilerFor(int nodeCount) {
    List<String> options = new ArrayList<>(javaOptions);
    if (nodeCount > Runtime.getRuntime().availableProcessors()) {
      options.add(0, "-XX:TieredStopAtLevel=1");
    }
    return new NodeLauncher(options, initArguments, nodeArguments, listenPortOffset, wrapper);
  }

  ProcessBuilder createInitCommand(Path dataDirectory, String address, int nodeCount) {
    List<String> arguments = new ArrayList<>(initArguments);
    if (nodeCount < 3 && !arguments.contains("--single-node")) {
      arguments.add("--single-node");
    }
    // The output of init is the invite, so it gets no option that might print, such as an agent.
    return new NodeLauncher(List.of(), List.of(), List.of(), listenPortOffset, wrapper)
        .createServerCommand("init", dataDirectory, address, arguments);
  }

  ProcessBuilder createNodeCommand(Path dataDirectory, String address, Path inviteFile) {
    List<String> arguments = new ArrayList<>(nodeArguments);
    // The operating system closes the pipe when this process ends, however it ends.
    arguments.addAll(List.of("--invite", inviteFile.toString(), "--exit-on-end-of-input"));
    return createServerCommand("node", dataDirectory, address, arguments);
  }

  private ProcessBuilder createServerCommand(
      String subcommand, Path dataDirectory, String address, List<String> extraArguments) {
    HostAndPort advertised = HostAndPort.fromString(address);
    String listenAddress =
        HostAndPort.fromParts(advertised.getHost(), advertised.getPort() + listenPortOffset)
            .toString();
    List<String> arguments =
        Lists.newArrayList(
            subcommand, "--data-directory", dataDirectory.toString(), "--listen", listenAddress);
    if (listenPortOffset != 0) {
      arguments.add("--advertise=" + address);
    }
    arguments.addAll(extraArguments);
    ProcessBuilder builder = createCommand(arguments);
    if (!wrapper.isEmpty()) {
      builder.command().add(0, listenAddress);
      builder.command().addAll(0, wrapper);
    }
    return builder;
  }

  /** Returns the {@code quorate} command of this build with {@code arguments}. */
  public ProcessBuilder createCommand(List<String> arguments) {
    List<String> command = new ArrayList<>();
    String script = System.getProperty("quorate.launcher");
    if (script != null) {
      command.add(script);
    } else {
      // Tests run from a class path, without the launcher script.
      command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
      command.addAll(List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xms16m", "-Xmx256m"));
      command.addAll(javaOptions);
      command.addAll(List.of("-cp", System.getProperty("java.class.path"), MAIN_CLASS));
    }
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("QUORATE_JAVA_OPTIONS", String.join(" ", javaOptions));
    builder.environment().remove("QUORATE_INVITE");
    return builder;
  }
}
