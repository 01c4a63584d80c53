package org.quorate.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import java.util.logging.Level;
import org.jspecify.annotations.Nullable;
import org.quorate.testkit.simulation.network.Envelope;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs the production state machines in the deterministic simulator. */
@Command(
    name = "simulate",
    description = "Run a benchmark profile or random faults in the deterministic simulator.",
    footer = {
      "%nExample:",
      "  quorate simulate --seed 7",
      "  quorate simulate --profile harsh --scale 0.05 --seed 7"
    })
final class SimulateCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(names = "--seed", paramLabel = "N", description = "Run or replay this one seed.")
  private @Nullable Long seed;

  @Option(
      names = "--profile",
      paramLabel = "NAME_OR_FILE",
      description = "Run this benchmark profile in place of random faults.")
  private @Nullable String profileName;

  @Mixin(name = "profile")
  private ProfileRunOptions profileRun;

  @Mixin(name = "random")
  private RandomRunOptions randomRuns;

  @Mixin private TraceOptions trace;

  @Override
  public Integer call() throws InterruptedException, ExecutionException, IOException {
    CommandSpec otherMode =
        requireNonNull(spec.mixins().get(profileName == null ? "profile" : "random"));
    for (OptionSpec option : otherMode.options()) {
      checkArgument(
          !spec.commandLine().getParseResult().hasMatchedOption(option.longestName()),
          profileName == null ? "%s needs --profile" : "%s does not apply with --profile",
          option.longestName());
    }
    Predicate<Envelope> filter = trace.createFilter();
    checkArgument(seed != null || filter == null, "a trace needs --seed");
    // Every simulated node would log each of its handoffs, and each injected fault.
    Logs.setNodeLevel(profileName == null ? Level.SEVERE : Level.WARNING);
    if (profileName != null) {
      return profileRun.runProfile(
          profileName, seed == null ? 1 : seed, filter, spec.commandLine().getOut());
    }
    return randomRuns.runSeeds(
        seed, filter, spec.commandLine().getOut(), spec.commandLine().getErr());
  }
}
