#!/usr/bin/env python3
"""Compiles what has changed, and runs the named tests of any module."""

import argparse
import sys

from incremental_build import ROOT, BuildError, IncrementalBuild
from test_queue import CORE_COUNT, TestQueue, report_results
from test_server import ServerError, Test


def expand_pattern(build: IncrementalBuild, pattern: str) -> list[Test]:
    """Returns the tests that CLASS or CLASS#METHOD selects."""
    class_pattern, _, method_name = pattern.partition("#")
    tests = [
        Test(test_class, method_name)
        for test_class in build.test_classes
        if test_class.source.match(f"{class_pattern}.java")
    ]
    if not tests:
        raise BuildError(f"no test class matches {class_pattern}")
    return tests


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tests", nargs="*", help="CLASS or CLASS#METHOD; CLASS may contain *")
    parser.add_argument("--all-simulated", action="store_true", help="add every simulated test")
    parser.add_argument(
        "--jobs",
        type=int,
        help="parallel tests (default: one simulated test for each core, and one other class)",
    )
    parser.add_argument(
        "-D", dest="properties", action="append", default=[], help="a system property, NAME=VALUE"
    )
    arguments = parser.parse_args()
    if not arguments.tests and not arguments.all_simulated:
        parser.error("name a test, or pass --all-simulated")
    options = [f"-D{entry}" for entry in arguments.properties]
    build = IncrementalBuild(ROOT)
    try:
        tests = [test for pattern in arguments.tests for test in expand_pattern(build, pattern)]
        if arguments.all_simulated:
            tests += [Test(entry, "") for entry in build.test_classes if entry.is_simulated]
        with TestQueue(build, arguments.jobs or CORE_COUNT, arguments.jobs or 1, options) as queue:
            futures, _ = queue.submit_jobs(tests, mutants=[])
            failed_tests = report_results(futures)
    except (BuildError, ServerError) as error:
        sys.exit(str(error))
    if failed_tests:
        names = " ".join(sorted(map(str, failed_tests)))
        sys.exit(f"{len(failed_tests)} of {len(futures)} jobs failed: {names}")


if __name__ == "__main__":
    main()
