package org.quorate.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaMember;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Checks the production classes against the package table of docs/architecture.md. */
class ArchitectureTest {
  private static final String ROOT_PACKAGE = "org.quorate.";
  private static final Set<String> SHARED_PACKAGES =
      Set.of("api", "protocol", "protocol.runtime", "protocol.wire");

  private static List<Row> rows;
  private static JavaClasses classes;

  private record Row(String name, boolean isStateMachine, List<String> usablePackages) {
    static Row parseLine(String line) {
      List<String> cells = Splitter.on('|').trimResults().splitToList(line.replace("`", ""));
      return new Row(
          cells.get(1), cells.get(3).equals("yes"), Splitter.on(", ").splitToList(cells.get(4)));
    }

    boolean mayUse(Row target) {
      return equals(target)
          || SHARED_PACKAGES.contains(target.name)
          || usablePackages.contains(target.name)
          || usablePackages.contains(target.name.replaceFirst("\\..*", "") + ".*");
    }
  }

  @BeforeAll
  static void loadTableAndClasses() throws IOException {
    rows =
        Files.readAllLines(Path.of("../docs/architecture.md")).stream()
            .dropWhile(line -> !line.startsWith("| `api` |"))
            .takeWhile(line -> !line.isEmpty())
            .map(Row::parseLine)
            .toList();
    classes =
        new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .withImportOption(location -> !location.contains("-tests.jar"))
            .withImportOption(location -> !location.contains("/org/quorate/example/"))
            .withImportOption(location -> !location.contains("/org/quorate/shaded/"))
            .importPackages("org.quorate");
  }

  @Test
  void packagesUseOnlyWhatTheTableLists() {
    List<String> violations =
        classes.stream()
            .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
            .filter(dependency -> !dependency.getTargetClass().getName().contains(".shaded."))
            .filter(
                dependency -> dependency.getTargetClass().getPackageName().startsWith(ROOT_PACKAGE))
            .filter(
                dependency ->
                    !findRow(dependency.getOriginClass())
                        .mayUse(findRow(dependency.getTargetClass())))
            .map(Dependency::getDescription)
            .toList();

    assertThat(violations).isEmpty();
  }

  @Test
  void nodePackagesHaveNoCycle() {
    slices()
        .matching("org.quorate.(**)")
        .should()
        .beFreeOfCycles()
        .check(classes.that(resideInAPackage("org.quorate.node..")));
  }

  @Test
  void everyRowHasClasses() {
    // The Android module is outside the default build.
    assertThat(classes.stream().map(ArchitectureTest::findRow).distinct())
        .containsExactlyInAnyOrderElementsOf(
            rows.stream().filter(row -> !row.name().equals("android")).toList());
  }

  @Test
  void stateMachinesUseNoClockThreadFileSocketOrUnseededRandom() {
    noClasses()
        .that(describe("are state machines", type -> findRow(type).isStateMachine()))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.nio.file..", "java.nio.channels..")
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.(lang\\.Thread|io\\.File.*|net\\..*Socket|time\\.(Clock|Instant)"
                + "|util\\.concurrent\\..*(Executor|Future|Thread|ForkJoin|Blocking|Latch|Lock).*)")
        .orShould()
        .dependOnClassesThat()
        .areAssignableTo(SecureRandom.class)
        .orShould()
        .callConstructor(Random.class)
        .orShould()
        .callMethod(Math.class, "random")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .check(classes);
  }

  /** {@code OperatorCalls} and {@code client.status} serve the command, and may change. */
  @Test
  void publicApiNamesNoInternalOrRenamedType() {
    Pattern publicApi =
        Pattern.compile(
            "org\\.quorate\\.((api|client|testcluster)\\.(?!OperatorCalls)\\w+|node\\.(QuorateNode|NodeConfig))(\\$\\w+)?");
    Pattern forbidden =
        Pattern.compile("(com\\.google|org\\.bouncycastle)\\..*|.*\\.(EventLoop|Peer|ShardRoute)");
    List<JavaMember> members =
        classes.stream()
            .filter(type -> publicApi.matcher(type.getName()).matches() && isPublic(type))
            .flatMap(type -> type.getMembers().stream())
            .filter(member -> member.getModifiers().contains(JavaModifier.PUBLIC))
            .toList();

    assertThat(members)
        .extracting(JavaMember::getName)
        .contains("locate", "setInvite", "suffix", "stopNode");
    assertThat(members)
        .filteredOn(
            member ->
                member.getAllInvolvedRawTypes().stream()
                    .anyMatch(type -> forbidden.matcher(type.getName()).matches()))
        .isEmpty();
  }

  private static boolean isPublic(JavaClass type) {
    return type.getModifiers().contains(JavaModifier.PUBLIC)
        && type.getEnclosingClass().map(ArchitectureTest::isPublic).orElse(true);
  }

  /** Returns the row of the innermost listed package that contains {@code type}. */
  private static Row findRow(JavaClass type) {
    return rows.stream()
        .filter(row -> (type.getPackageName() + ".").startsWith(ROOT_PACKAGE + row.name() + "."))
        .max(Comparator.comparingInt(row -> row.name().length()))
        .orElseThrow(
            () -> new AssertionError("docs/architecture.md has no row for " + type.getName()));
  }
}
