#!/usr/bin/env python3
"""Checks that each mutation in this directory's TOML files makes its named test fail."""

import argparse
import re
import subprocess
import sys
import tomllib
from collections import defaultdict
from concurrent.futures import Future, as_completed
from dataclasses import dataclass
from functools import cache
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "dev"))
from incremental_build import ROOT, BuildError, IncrementalBuild, TestClass
from test_queue import CORE_COUNT, Mutant, TestQueue, report_results
from test_server import ServerError, Test, TestResult

MAX_FAILURE_LENGTH = 240
# Tests that are not simulated have timeouts in real time, so few of them run at once.
MAX_PROCESS_JOB_COUNT = 6
# JUnit's @Timeout and Future.get throw this, which a starved processor can cause too.
TIMEOUT_TYPE = "java.util.concurrent.TimeoutException"


class CheckError(Exception):
    """A mutation or a test that does not behave as its entry says."""


@dataclass(frozen=True)
class Mutation:
    """One entry of AREA.toml."""

    area: str
    rule: str
    description: str
    test: str
    source: str
    edits: list[list[str]]

    def list_names(self) -> set[str]:
        """Returns the command-line names that select this mutation."""
        test_class, source_class = self.test.partition("#")[0], Path(self.source).stem
        return {self.area, self.rule, self.test, test_class, source_class}


def select_changed(mutations: list[Mutation], revision: str) -> list[Mutation]:
    """Returns the mutations whose source, test class or TOML file differs from revision.

    A change of timing anywhere can alter a random history, so those tests are always selected.
    """
    process = subprocess.run(
        ["git", "diff", "--name-only", revision, "--"], cwd=ROOT, capture_output=True, text=True
    )
    if process.returncode != 0:
        raise CheckError(f"--changed needs a revision, got {revision!r}: {process.stderr}")
    names = {Path(path).stem for path in process.stdout.splitlines()}
    return [
        mutation
        for mutation in mutations
        if mutation.test.startswith("Random")
        or names & {Path(mutation.source).stem, mutation.test.partition("#")[0], mutation.area}
    ]


def apply_edits(text: str, edits: list[list[str]]) -> str:
    """Replaces each search text, which must occur once. Line breaks and indentation are ignored."""
    for search, replacement in edits:
        pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", search)))
        matches = list(re.finditer(pattern, text))
        if len(matches) != 1:
            raise CheckError(f"{search!r} occurs {len(matches)} times, expected 1")
        text = text[: matches[0].start()] + replacement + text[matches[0].end() :]
    return text


@cache
def list_sources() -> list[str]:
    """Returns the paths of the production files."""
    return [str(path) for path in ROOT.glob("quorate-*/src/main/java/**/*.java")]


def create_mutant(build: IncrementalBuild, mutation: Mutation) -> Mutant:
    """Applies a mutation to the text of its source, or raises CheckError or BuildError."""
    suffix = "/" + mutation.source.lstrip("/")
    sources = [Path(path) for path in list_sources() if path.endswith(suffix)]
    if len(sources) != 1:
        raise CheckError(f"{len(sources)} files match {mutation.source}, expected 1")
    class_name, _, method_name = mutation.test.partition("#")
    test = Test(build.find_test_class(class_name), method_name)
    if f" {method_name}(" not in test.test_class.source.read_text():
        raise CheckError(f"no such test: {mutation.test}")
    label = f"{mutation.rule}: {mutation.description} ({mutation.area}.toml)"
    return Mutant(label, sources[0], apply_edits(sources[0].read_text(), mutation.edits), test)


def create_mutants(build: IncrementalBuild, mutations: list[Mutation]) -> list[Mutant]:
    """Raises CheckError with every mutation whose edits or test no longer match the sources."""
    mutants, errors = [], []
    for mutation in mutations:
        try:
            mutants.append(create_mutant(build, mutation))
        except (BuildError, CheckError) as error:
            errors.append(f"{mutation.area}.toml: {mutation.description}\n        {error}")
    if errors:
        raise CheckError("\n".join(errors))
    print(f"{len(mutations)} mutations apply", flush=True)
    return mutants


def describe_kill(test: Test, result: TestResult) -> str:
    """Returns the failure that kills a mutant, or raises CheckError."""
    if not result.failures:
        raise CheckError(f"survived {test}")
    for case_name, trace in result.failures:
        if not trace.startswith(TIMEOUT_TYPE):
            message = trace.partition("\n\tat ")[0].split(": ", 1)[-1]
            return " ".join(f"{case_name}: {message}".split())[:MAX_FAILURE_LENGTH]
    raise CheckError(f"{test} timed out, which shows nothing")


def report_mutant(mutant: Mutant, future: Future[TestResult]) -> str | None:
    """Prints the result of one mutation, and returns that text unless its test failed."""
    try:
        result = future.result()
        failure = describe_kill(mutant.test, result)
        print(f"killed  {mutant.label} ({result.seconds:.1f} s)\n        {failure}", flush=True)
        return None
    except (CheckError, ServerError) as error:
        text = f"FAILED  {mutant.label}\n        {error}"
        print(text, flush=True)
        return text


def select_unmutated_tests(mutants: list[Mutant], whole_classes: list[TestClass]) -> list[Test]:
    """Returns whole_classes and the other tests of mutants, with one Test for each class."""
    method_names: dict[TestClass, set[str]] = defaultdict(set)
    for mutant in mutants:
        method_names[mutant.test.test_class].add(mutant.test.method_pattern)
    method_names.update({test_class: set() for test_class in whole_classes})
    return [Test(entry, "|".join(sorted(names))) for entry, names in method_names.items()]


def check_mutants(queue: TestQueue, mutants: list[Mutant], tests: list[Test]) -> None:
    """Raises CheckError unless tests pass on the tree, and each mutant fails its test."""
    tests_by_future, mutants_by_future = queue.submit_jobs(tests, mutants)
    failed_tests = report_results(tests_by_future)
    errors = [
        error
        for future in as_completed(mutants_by_future)
        if (error := report_mutant(mutants_by_future[future], future))
    ]
    summary = f"{len(mutants) - len(errors)} of {len(mutants)} mutations killed"
    errors += [f"FAILED  with no mutation: {test}" for test in failed_tests]
    if errors:
        raise CheckError("\n".join([*errors, summary]))
    print(summary)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "names",
        nargs="*",
        help="areas, rules, mutated classes, or tests as CLASS or CLASS#METHOD (default: all)",
    )
    parser.add_argument(
        "--jobs",
        type=int,
        default=CORE_COUNT,
        help="parallel simulated tests (default: one for each core)",
    )
    parser.add_argument(
        "--all-simulated",
        action="store_true",
        help="also run the simulated tests that no selected mutation names",
    )
    parser.add_argument(
        "--changed",
        metavar="REVISION",
        help="only the mutations that the changes since REVISION touch",
    )
    parser.add_argument("--apply-only", action="store_true", help="match the edits; do not compile")
    parser.add_argument("--list", action="store_true", help="print each mutation and its test")
    arguments = parser.parse_args()
    mutations = [
        Mutation(area=path.stem, **entry)
        for path in sorted((ROOT / "mutations").glob("*.toml"))
        for entry in tomllib.loads(path.read_text())["mutation"]
    ]
    known_names = {name for mutation in mutations for name in mutation.list_names()}
    names = set(arguments.names) or known_names
    if not names <= known_names:
        parser.error(f"no mutation has the names {sorted(names - known_names)}; see --list")
    mutations = [mutation for mutation in mutations if names & mutation.list_names()]
    try:
        if arguments.changed:
            mutations = select_changed(mutations, arguments.changed)
        if arguments.list:
            for mutation in mutations:
                print(f"{mutation.area}\t{mutation.rule}\t{mutation.description}\t{mutation.test}")
            return
        build = IncrementalBuild(ROOT)
        mutants = create_mutants(build, mutations)
        if arguments.apply_only:
            return
        simulated_classes = [entry for entry in build.test_classes if entry.is_simulated]
        tests = select_unmutated_tests(
            mutants, simulated_classes if arguments.all_simulated else []
        )
        process_job_count = min((arguments.jobs + 1) // 2, MAX_PROCESS_JOB_COUNT)
        with TestQueue(build, arguments.jobs, process_job_count) as queue:
            check_mutants(queue, mutants, tests)
    except (BuildError, CheckError, ServerError) as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
