package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.quorate.api.CredentialException;
import org.quorate.api.ForbiddenException;
import org.quorate.api.TransactionId;
import org.quorate.client.IncompatibleVersionException;
import org.quorate.protocol.Release;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * The root command. A subcommand returns one of the {@link ExitCodes}. It reports bad input with an
 * {@link IllegalArgumentException} and an operational failure with an {@link IOException}; both are
 * printed without a stack trace.
 */
@Command(
    name = "quorate",
    description = "A transactional key-value store for open peer-to-peer networks.",
    footer = {
      "%nExample:",
      "  quorate cluster --nodes 3 --data-directory network    # Prints \"ready\" and keeps running.",
      "  quorate put --invite network/invite calendar/drill free",
      "  quorate get --invite network/invite calendar/drill",
      "%nExit codes: 0 success or committed; 1 error or promise violated; 2 bad usage or input;",
      "3 refused or aborted; 4 unknown or expired; 5 the nodes have another wire version."
    },
    mixinStandardHelpOptions = true,
    versionProvider = QuorateCommand.VersionProvider.class,
    sortOptions = false,
    usageHelpWidth = 100,
    scope = ScopeType.INHERIT)
public final class QuorateCommand {
  /** Subcommands, in the order of the help text. */
  static final List<Class<?>> SUBCOMMANDS =
      List.of(
          // One class per line.
          DemoCommand.class,
          ClusterCommand.class,
          InitCommand.class,
          InviteCommand.class,
          CredentialCommand.class,
          NodeCommand.class,
          FoundCommand.class,
          LeaveCommand.class,
          RecoverCommand.class,
          GatewayCommand.class,
          GetCommand.class,
          SumCommand.class,
          ListCommand.class,
          WatchCommand.class,
          ChangesCommand.class,
          PutCommand.class,
          DeleteCommand.class,
          TxnCommand.class,
          CallCommand.class,
          ProcedureCommand.class,
          NewIdCommand.class,
          OutcomeCommand.class,
          TimeCommand.class,
          StatusCommand.class,
          LocateCommand.class,
          ImportCommand.class,
          ExportCommand.class,
          CheckCommand.class,
          BenchCommand.class,
          BenchMergeCommand.class,
          SimulateCommand.class,
          FaultTestCommand.class,
          ArchiveClassesCommand.class,
          CompletionCommand.class,
          CommandLine.HelpCommand.class);

  private static final String DASH_ADVICE = "put -- before a key or value that starts with a dash";

  private QuorateCommand() {}

  /** Runs the command and exits with its exit code. */
  public static void main(String[] arguments) {
    Logs.setFormat(LogFormat.TEXT);
    System.exit(
        executeCommand(
            createWriter(FileDescriptor.out), createWriter(FileDescriptor.err), arguments));
  }

  /** Runs the command and returns its exit code. */
  static int executeCommand(PrintWriter output, PrintWriter errors, String... arguments) {
    CommandLine commandLine = new CommandLine(new QuorateCommand());
    selectSubcommands(arguments).forEach(commandLine::addSubcommand);
    int exitCode =
        commandLine
            .registerConverter(Duration.class, new DurationConverter())
            .registerConverter(TransactionId.class, QuorateCommand::convertId)
            .registerConverter(String.class, QuorateCommand::convertText)
            .setExpandAtFiles(false)
            .setPosixClusteredShortOptionsAllowed(false)
            .setExecutionStrategy(QuorateCommand::executeParsedCommand)
            .setOut(output)
            .setErr(errors)
            .setParameterExceptionHandler((exception, unused) -> reportUsageError(exception))
            .setExecutionExceptionHandler(QuorateCommand::reportFailure)
            .execute(arguments);
    if (output.checkError()) {
      errors.println("quorate: cannot write to standard output");
      exitCode = exitCode == ExitCodes.SUCCESS ? ExitCodes.ERROR : exitCode;
    }
    errors.flush();
    return exitCode;
  }

  /** A key or value such as {@code -h} must not turn a command into a successful help request. */
  private static int executeParsedCommand(ParseResult root) {
    ParseResult command = root.subcommand();
    if (command != null
        && (command.isUsageHelpRequested() || command.isVersionHelpRequested())
        && !command.commandSpec().positionalParameters().isEmpty()
        && root.originalArgs().size() > 2) {
      throw new ParameterException(
          command.commandSpec().commandLine(),
          "-h, --help, -V and --version take no other argument; " + DASH_ADVICE);
    }
    return new CommandLine.RunLast().execute(root);
  }

  /** Returns only the named subcommand if there is one, because each costs start-up time. */
  private static List<Class<?>> selectSubcommands(String[] arguments) {
    for (Class<?> subcommand : SUBCOMMANDS) {
      Command annotation = subcommand.getAnnotation(Command.class);
      if (arguments.length > 0
          && annotation.name().equals(arguments[0])
          && !annotation.helpCommand()) {
        return List.of(subcommand);
      }
    }
    return SUBCOMMANDS;
  }

  private static TransactionId convertId(String text) {
    try {
      return TransactionId.parse(text.strip());
    } catch (IllegalArgumentException exception) {
      throw new TypeConversionException(exception.getMessage());
    }
  }

  /** The JVM replaces invalid bytes in an argument, which would silently change a key or value. */
  private static String convertText(String text) {
    int index = text.indexOf('\uFFFD');
    if (index >= 0) {
      throw new TypeConversionException(
          "invalid UTF-8 or U+FFFD at index " + index + "; use txn for such a value");
    }
    return text;
  }

  private static int reportUsageError(ParameterException exception) {
    CommandLine command = exception.getCommandLine();
    PrintWriter errors = command.getErr();
    errors.println(formatError(exception));
    UnmatchedArgumentException.printSuggestions(exception, errors);
    if (!command.getCommandSpec().positionalParameters().isEmpty()) {
      command.getUnmatchedArguments().stream()
          .filter(argument -> argument.startsWith("-"))
          .findFirst()
          .ifPresent(
              argument ->
                  errors.println("'" + argument + "' is not an option; " + DASH_ADVICE + "."));
    }
    errors.println("Run '" + command.getCommandSpec().qualifiedName() + " --help' for usage.");
    return ExitCodes.USAGE;
  }

  private static int reportFailure(Exception exception, CommandLine command, ParseResult unused)
      throws Exception {
    if (exception instanceof CredentialException rejection) {
      command.getErr().println("quorate: " + rejection.getMessage());
      return rejection.getTransactionId() == null ? ExitCodes.ERROR : ExitCodes.UNKNOWN;
    }
    if (exception instanceof IncompatibleVersionException) {
      command.getErr().println("quorate: incompatible version: " + exception.getMessage());
      return ExitCodes.INCOMPATIBLE_VERSION;
    }
    if (exception instanceof ForbiddenException) {
      command.getErr().println("quorate: forbidden: " + exception.getMessage());
      return ExitCodes.REFUSED;
    }
    if (exception instanceof CompletionException
        && exception.getCause() instanceof Exception cause) {
      return reportFailure(cause, command, unused);
    }
    boolean badInput = exception instanceof IllegalArgumentException;
    if (!badInput
        && !(exception instanceof IOException)
        && !(exception instanceof UncheckedIOException)) {
      throw exception;
    }
    command.getErr().println(formatError(exception));
    return badInput ? ExitCodes.USAGE : ExitCodes.ERROR;
  }

  /** A message may quote an argument, which may be a misplaced invite. */
  private static String formatError(Exception exception) {
    return "quorate: "
        + String.valueOf(exception.getMessage())
            .replaceAll("quorate:[\\w-]+", "quorate:(redacted)");
  }

  private static PrintWriter createWriter(FileDescriptor descriptor) {
    return new PrintWriter(new FileOutputStream(descriptor), /* autoFlush= */ true, UTF_8);
  }

  static final class VersionProvider implements IVersionProvider {
    @Override
    public String[] getVersion() {
      // A source tree's launcher passes its commit, because several commits share one build.
      String commit =
          System.getProperty(
              "quorate.commit", QuorateCommand.class.getPackage().getImplementationVersion());
      return new String[] {
        "quorate %s (commit %s, wire %s)"
            .formatted(
                Release.VERSION,
                Strings.isNullOrEmpty(commit) ? "unknown" : commit,
                Release.WIRE_VERSION)
      };
    }
  }
}
