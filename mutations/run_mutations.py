#!/usr/bin/env python3
"""Checks that each mutation in this directory's TOML files makes its named test fail."""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import groupby
from pathlib import Path
from xml.etree import ElementTree

sys.path.append(str(Path(__file__).resolve().parent.parent / "dev"))
from incremental_build import JAVAC, JUNIT_LAUNCHER, JVM_OPTIONS, ROOT
from incremental_build import BuildError, IncrementalBuild, run_command

TEST_TIMEOUT_SECONDS = 900
MAX_FAILURE_LENGTH = 240
# These tests run in simulated time and fill their cores. The others may have timeouts in real time.
SIMULATED_CLASS_PATTERN = r".*ScenarioTest|Random.*Test"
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


def copy_tree(directory: Path) -> Path:
    """Copies the sources to directory, where no concurrent build or edit changes them."""
    return shutil.copytree(
        ROOT, directory, ignore=shutil.ignore_patterns(".git", "target", "build", "node_modules")
    )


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


def run_tests(build: IncrementalBuild, tests: list[str], output_directory: Path) -> list[str]:
    """Runs tests of one class with the classes in output_directory first, and returns the failures.

    Raises CheckError if the tests do not run, or if every failure is a timeout in real time.
    """
    source, class_name = build.find_test_class(tests[0].partition("#")[0])
    module = build.find_module(source)
    process = subprocess.run(
        [
            *(["nice"] if re.fullmatch(SIMULATED_CLASS_PATTERN, source.stem) else []),
            "java",
            *JVM_OPTIONS,
            "-cp",
            f"{output_directory}{os.pathsep}{build.get_class_path(module)}",
        ]
        + [*JUNIT_LAUNCHER, "--include-engine=junit-jupiter"]
        + [f"--select-class={class_name}", f"--reports-dir={output_directory}"]
        + [f"--include-methodname=.*[.]{test}" for test in tests],
        cwd=module,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
        timeout=TEST_TIMEOUT_SECONDS,
    )
    report_path = output_directory / "TEST-junit-jupiter.xml"
    if not report_path.exists():
        raise CheckError(
            f"{source.stem} exited with {process.returncode} and no report:\n{process.stdout[-2000:]}"
        )
    report = ElementTree.parse(report_path)
    executed = {re.sub(r"\(.*", "", case.attrib["name"]) for case in report.iter("testcase")}
    missing = [test for test in tests if test.partition("#")[2] not in executed]
    if missing:
        raise CheckError(f"no such test: {', '.join(missing)}")
    failures = [
        (case.attrib["name"], failure)
        for case in report.iter("testcase")
        for failure in (*case.iter("failure"), *case.iter("error"))
    ]
    if failures and all(failure.attrib["type"] == TIMEOUT_TYPE for _, failure in failures):
        raise CheckError(f"{source.stem}#{failures[0][0]} timed out, which shows nothing")
    return [
        " ".join(f"{name}: {failure.get('message', failure.attrib['type'])}".split())
        for name, failure in failures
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


def find_source(directory: Path, mutation: Mutation) -> Path:
    """Returns the production file that a mutation edits."""
    sources = list(directory.glob(f"quorate-*/src/main/java/**/{mutation.source}"))
    if len(sources) != 1:
        raise CheckError(f"{len(sources)} files match {mutation.source}, expected 1")
    return sources[0]


def check_applicability(mutations: list[Mutation]) -> None:
    """Raises CheckError with every mutation whose edits or test no longer match the sources."""
    errors = []
    build = IncrementalBuild(ROOT)
    for mutation in mutations:
        class_name, _, method_name = mutation.test.partition("#")
        try:
            apply_edits(find_source(ROOT, mutation).read_text(), mutation.edits)
            if f" {method_name}(" not in build.find_test_class(class_name)[0].read_text():
                raise CheckError(f"no such test: {mutation.test}")
        except (BuildError, CheckError) as error:
            errors.append(f"{mutation.area}.toml: {mutation.description}\n        {error}")
    if errors:
        raise CheckError("\n".join(errors))
    print(f"{len(mutations)} mutations apply", flush=True)


def kill_mutation(build: IncrementalBuild, mutation: Mutation) -> str:
    """Compiles the mutated file, and returns the first failure of its test."""
    source = find_source(build.root, mutation)
    class_path = build.get_class_path(build.find_module(source))
    with tempfile.TemporaryDirectory(prefix="quorate-mutant-") as directory:
        mutated = Path(directory) / source.name
        mutated.write_text(apply_edits(source.read_text(), mutation.edits))
        run_command([*JAVAC, "-cp", class_path, "-d", ".", mutated.name], mutated.parent)
        failures = run_tests(build, [mutation.test], mutated.parent)
    if not failures:
        raise CheckError(f"survived {mutation.test}")
    return failures[0]


def check_mutation(build: IncrementalBuild, mutation: Mutation) -> str | None:
    """Prints the result of one mutation, and returns that text unless its test failed."""
    label = f"{mutation.rule}: {mutation.description}"
    try:
        failure = kill_mutation(build, mutation)
        print(f"killed  {label}\n        {failure[:MAX_FAILURE_LENGTH]}", flush=True)
        return None
    except (BuildError, CheckError, subprocess.TimeoutExpired) as error:
        reason = "the test hangs" if isinstance(error, subprocess.TimeoutExpired) else error
        text = f"FAILED  {label} ({mutation.area}.toml)\n        {reason}"
        print(text, flush=True)
        return text


def check_mutations(mutations: list[Mutation], job_count: int, uses_copy: bool) -> None:
    """Raises CheckError unless every test passes on the tree and fails on its mutation."""
    with tempfile.TemporaryDirectory(prefix="quorate-mutations-") as directory:
        build = IncrementalBuild(copy_tree(Path(directory) / "tree") if uses_copy else ROOT)
        build.compile_changes()
        tests = sorted({mutation.test for mutation in mutations})
        with ThreadPoolExecutor(job_count) as executor:
            results = executor.map(
                lambda group: run_tests(build, group, Path(tempfile.mkdtemp(dir=directory))),
                [list(group) for _, group in groupby(tests, lambda test: test.partition("#")[0])],
            )
            failures = [failure for result in results for failure in result]
            if failures:
                lines = "\n".join(failure[:MAX_FAILURE_LENGTH] for failure in failures)
                raise CheckError(f"{len(failures)} tests fail with no mutation:\n{lines}")
            errors = list(
                filter(None, executor.map(lambda entry: check_mutation(build, entry), mutations))
            )
    summary = f"{len(mutations) - len(errors)} of {len(mutations)} mutations killed"
    if errors:
        raise CheckError("\n".join([*errors, summary]))
    print(summary)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "names", nargs="*", help="areas or rules, such as restart or R7 (default: all)"
    )
    parser.add_argument("--jobs", type=int, default=2, help="parallel mutations (default: 2)")
    parser.add_argument(
        "--changed",
        metavar="REVISION",
        help="only the mutations that the changes since REVISION touch, on the incremental build",
    )
    parser.add_argument("--apply-only", action="store_true", help="match the edits; do not compile")
    parser.add_argument("--list", action="store_true", help="print each mutation and its test")
    arguments = parser.parse_args()
    mutations = [
        Mutation(area=path.stem, **entry)
        for path in sorted((ROOT / "mutations").glob("*.toml"))
        for entry in tomllib.loads(path.read_text())["mutation"]
    ]
    known_names = {name for mutation in mutations for name in (mutation.area, mutation.rule)}
    names = set(arguments.names) or known_names
    if not names <= known_names:
        parser.error(f"names must be among {sorted(known_names)}, got {arguments.names}")
    mutations = [mutation for mutation in mutations if names & {mutation.area, mutation.rule}]
    try:
        if arguments.changed:
            mutations = select_changed(mutations, arguments.changed)
        if arguments.list:
            for mutation in mutations:
                print(f"{mutation.area}\t{mutation.rule}\t{mutation.description}\t{mutation.test}")
            return
        check_applicability(mutations)
        if not arguments.apply_only:
            check_mutations(mutations, arguments.jobs, uses_copy=not arguments.changed)
    except (BuildError, CheckError, subprocess.TimeoutExpired) as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
