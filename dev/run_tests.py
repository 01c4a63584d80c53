#!/usr/bin/env python3
"""Compiles what has changed, and runs the named tests of any module."""

import argparse
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from incremental_build import JUNIT_LAUNCHER, JVM_OPTIONS, ROOT, BuildError, IncrementalBuild


def expand_pattern(build: IncrementalBuild, pattern: str) -> list[tuple[str, str]]:
    """Returns the class and method names that CLASS or CLASS#METHOD selects."""
    class_pattern, _, method_name = pattern.partition("#")
    tests = [
        (str(path.relative_to(module / "src/test/java").with_suffix("")), method_name)
        for module in build.modules
        for path in sorted(module.glob(f"src/test/java/**/{class_pattern}.java"))
    ]
    if not tests:
        raise BuildError(f"no test class matches {class_pattern}")
    return tests


def run_test(
    build: IncrementalBuild, class_name: str, method_name: str, options: list[str]
) -> bool:
    """Runs a test class or method in its own JVM, prints the output, and returns whether it passed."""
    source, qualified_name = build.find_test_class(class_name)
    module = build.find_module(source)
    command = ["java", "-ea", *JVM_OPTIONS, *options, "-cp", build.get_class_path(module)]
    command += [*JUNIT_LAUNCHER, "--fail-if-no-tests", "--disable-ansi-colors"]
    command += [f"--select-class={qualified_name}", "--exclude-engine=junit-vintage"]
    command += ["--config=jqwik.database="]
    if method_name:
        command += [f"--include-methodname=.*#{re.escape(method_name)}"]
    process = subprocess.run(
        command, cwd=module, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    has_passed = process.returncode == 0
    print(f"{process.stdout}{'passed' if has_passed else 'FAILED'} {source.stem}", flush=True)
    return has_passed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tests", nargs="+", help="CLASS or CLASS#METHOD; CLASS may contain *")
    parser.add_argument("--jobs", type=int, default=1, help="parallel classes (default: 1)")
    parser.add_argument(
        "-D", dest="properties", action="append", default=[], help="a system property, NAME=VALUE"
    )
    arguments = parser.parse_args()
    options = [f"-D{entry}" for entry in arguments.properties]
    build = IncrementalBuild(ROOT)
    try:
        tests = [test for pattern in arguments.tests for test in expand_pattern(build, pattern)]
        build.compile_changes()
    except BuildError as error:
        sys.exit(str(error))
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(lambda test: run_test(build, *test, options), tests))
    failed_names = [name for (name, _), has_passed in zip(tests, results) if not has_passed]
    if failed_names:
        sys.exit(f"{len(failed_names)} of {len(tests)} classes failed: {' '.join(failed_names)}")


if __name__ == "__main__":
    main()
