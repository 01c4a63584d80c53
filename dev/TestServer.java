import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import com.google.common.base.Throwables;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.logging.Level;
import java.util.logging.Logger;
import javax.tools.ToolProvider;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.TestTag;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.EngineFilter;
import org.junit.platform.launcher.LauncherDiscoveryRequest;
import org.junit.platform.launcher.MethodFilter;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/**
 * Lists, compiles and runs tests for dev/test_server.py, each request on its own thread.
 *
 * <p>A request is a line of tab-separated fields: an ID, a command and its arguments. A reply is a
 * line with {@code @reply}, the ID, {@code ok} or {@code error}, and the result's fields in Base64.
 */
public final class TestServer {
  private static final PrintStream REPLIES = System.out;
  private static final Logger JQWIK_LOGGER = Logger.getLogger("net.jqwik");

  private TestServer() {}

  /** Serves requests until the standard input ends. */
  public static void main(String[] arguments) throws IOException {
    JQWIK_LOGGER.setLevel(Level.WARNING);
    ClassLoader sharedLoader = createLoader(/* mutantDirectory= */ "");
    new BufferedReader(new InputStreamReader(System.in, UTF_8))
        .lines()
        .forEach(line -> new Thread(() -> handleRequest(line, sharedLoader)).start());
    System.exit(0);
  }

  private static void handleRequest(String line, ClassLoader sharedLoader) {
    Thread.currentThread().setContextClassLoader(sharedLoader);
    List<String> fields = List.of(line.split("\t", -1));
    List<String> arguments = fields.subList(2, fields.size());
    try {
      List<String> result =
          switch (fields.get(1)) {
            case "compile" -> compileSources(arguments);
            case "list" -> listMethods(arguments.get(0), arguments.get(1));
            case "run" -> runTests(arguments.get(0), arguments.get(1));
            case "run-mutant" -> runMutant(arguments.get(0), arguments.get(1), arguments.get(2));
            default -> throw new IllegalArgumentException("unknown command " + fields.get(1));
          };
      sendReply(fields.get(0), "ok", result);
    } catch (Throwable failure) {
      sendReply(fields.get(0), "error", List.of(Throwables.getStackTraceAsString(failure)));
    }
  }

  private static void sendReply(String requestId, String status, List<String> result) {
    List<String> fields = new ArrayList<>(List.of("@reply", requestId, status));
    result.forEach(field -> fields.add(Base64.getEncoder().encodeToString(field.getBytes(UTF_8))));
    // A test may have left its last line of output open.
    REPLIES.println("\n" + String.join("\t", fields));
  }

  /** Returns the messages of a javac that fails, or an empty list. */
  private static List<String> compileSources(List<String> arguments) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    String[] options = arguments.toArray(String[]::new);
    int exitCode = ToolProvider.getSystemJavaCompiler().run(null, output, output, options);
    return exitCode == 0 ? List.of() : List.of(output.toString(UTF_8));
  }

  /** Returns two fields for each test method: its name, and whether it has the tag "slow". */
  private static List<String> listMethods(String className, String methodPattern) {
    TestPlan plan = LauncherFactory.create().discover(createRequest(className, methodPattern));
    Map<String, Boolean> isSlowByName = new TreeMap<>();
    for (TestIdentifier root : plan.getRoots()) {
      for (TestIdentifier test : plan.getDescendants(root)) {
        if (test.getSource().orElse(null) instanceof MethodSource method) {
          isSlowByName.put(method.getMethodName(), test.getTags().contains(TestTag.create("slow")));
        }
      }
    }
    List<String> fields = new ArrayList<>();
    isSlowByName.forEach((name, isSlow) -> fields.addAll(List.of(name, isSlow.toString())));
    return fields;
  }

  private static List<String> runMutant(String className, String methodPattern, String directory)
      throws IOException {
    try (URLClassLoader loader = createLoader(directory)) {
      Thread.currentThread().setContextClassLoader(loader);
      return runTests(className, methodPattern);
    }
  }

  /** Returns the number of tests that ran, then each failure's test name and stack trace. */
  private static List<String> runTests(String className, String methodPattern) {
    List<TestIdentifier> finishedTests = new CopyOnWriteArrayList<>();
    List<String> fields = new CopyOnWriteArrayList<>();
    TestExecutionListener listener =
        new TestExecutionListener() {
          @Override
          public void executionFinished(TestIdentifier test, TestExecutionResult result) {
            if (test.isTest()) {
              finishedTests.add(test);
            }
            if (result.getStatus() == TestExecutionResult.Status.FAILED) {
              String trace = Throwables.getStackTraceAsString(result.getThrowable().orElseThrow());
              fields.addAll(List.of(test.getLegacyReportingName(), trace));
            }
          }
        };
    LauncherFactory.create().execute(createRequest(className, methodPattern), listener);
    fields.add(0, String.valueOf(finishedTests.size()));
    return fields;
  }

  /** Selects the methods whose name matches {@code methodPattern}, or all if it is empty. */
  private static LauncherDiscoveryRequest createRequest(String className, String methodPattern) {
    String pattern = methodPattern.isEmpty() ? ".*" : ".*#(" + methodPattern + ")";
    return LauncherDiscoveryRequestBuilder.request()
        .selectors(selectClass(Thread.currentThread().getContextClassLoader(), className))
        .filters(
            MethodFilter.includeMethodNamePatterns(pattern),
            EngineFilter.includeEngines("junit-jupiter", "jqwik"))
        .configurationParameter("jqwik.database", "")
        .build();
  }

  /**
   * Returns a loader with its own copy of the project's classes, for which {@code mutantDirectory}
   * comes first unless it is empty. Libraries and generated messages are shared, and stay compiled.
   */
  private static URLClassLoader createLoader(String mutantDirectory) throws IOException {
    List<URL> urls = new ArrayList<>();
    String classPath = mutantDirectory + File.pathSeparator + System.getProperty("java.class.path");
    for (String entry : classPath.split(File.pathSeparator)) {
      if (new File(entry).isDirectory()) {
        urls.add(new File(entry).toURI().toURL());
      }
    }
    return new URLClassLoader(urls.toArray(URL[]::new)) {
      @Override
      protected synchronized Class<?> loadClass(String name, boolean resolves)
          throws ClassNotFoundException {
        if (!name.startsWith("org.quorate.") || name.startsWith("org.quorate.protocol.wire.")) {
          return super.loadClass(name, resolves);
        }
        Class<?> loaded = findLoadedClass(name);
        return loaded != null ? loaded : findClass(name);
      }
    };
  }
}
