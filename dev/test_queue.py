"""Runs tests and mutants in parallel, on a snapshot of the incremental build."""

import os
import tempfile
from collections import Counter, defaultdict
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor, as_completed
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from queue import SimpleQueue
from typing import Self

from incremental_build import JVM_OPTIONS, IncrementalBuild, TestClass
from test_server import ServerError, Test, TestResult, TestServer

CORE_COUNT = len(os.sched_getaffinity(0))
SIMULATOR_MODULE = "quorate-testkit"
TEST_JVM_OPTIONS = ["-XX:+UseParallelGC", "-XX:NewRatio=4"]
# With the default code cache, the classes of later mutants would be interpreted.
MUTANT_JVM_OPTIONS = [*JVM_OPTIONS, "-XX:ReservedCodeCacheSize=512m"]
# Frames below a test method say nothing about its failure.
FRAMEWORK_FRAMES = ("\tat org.junit.", "\tat java.base/", "\tat TestServer.")


@dataclass(frozen=True)
class Mutant:
    """Another text for a production file, and the test to run on it."""

    label: str
    source: Path
    text: str
    test: Test


class TestQueue:
    """Two queues, one for simulated tests and one for the others.

    Simulated tests share a JVM of low priority, so its code is compiled once. Each of their mutants
    gets a class loader in a JVM that runs one at a time, because the JVM's locks keep threads that
    load classes to about 7 cores. Every other test gets its own JVM at normal priority.
    """

    def __init__(
        self,
        build: IncrementalBuild,
        simulated_job_count: int,
        process_job_count: int,
        java_options: Sequence[str] = (),
    ) -> None:
        self._build = build
        self._java_options = java_options
        self._simulated_job_count = simulated_job_count
        self._idle_mutant_servers: SimpleQueue[TestServer] = SimpleQueue()
        self._executors = {
            True: ThreadPoolExecutor(simulated_job_count),
            False: ThreadPoolExecutor(process_job_count),
        }
        self._slow_tests: set[Test] = set()
        build.output_directory.mkdir(exist_ok=True)
        with ExitStack() as resources:
            parent = resources.enter_context(
                tempfile.TemporaryDirectory(dir=build.output_directory)
            )
            # ArchUnit knows test classes by the path target/test-classes.
            self._directory = Path(parent) / "target"
            build.compile_changes(self._directory)
            self._test_server = resources.enter_context(self._start_shared_server(TEST_JVM_OPTIONS))
            self._resources = resources.pop_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for executor in self._executors.values():
            executor.shutdown(wait=False, cancel_futures=True)
        self._resources.close()

    def submit_jobs(
        self, tests: list[Test], mutants: list[Mutant]
    ) -> tuple[dict[Future[TestResult], Test], dict[Future[TestResult], Mutant]]:
        """Queues the slow tests and their mutants, and then the others, so that none ends late."""
        simulated_count = sum(mutant.test.test_class.is_simulated for mutant in mutants)
        for _ in range(min(simulated_count, self._simulated_job_count)):
            server = self._start_shared_server(MUTANT_JVM_OPTIONS)
            self._idle_mutant_servers.put(self._resources.enter_context(server))
        jobs = self._split_tests(tests)
        tests_by_future: dict[Future[TestResult], Test] = {}
        mutants_by_future: dict[Future[TestResult], Mutant] = {}
        for is_slow in (True, False):
            for test in jobs:
                if (test in self._slow_tests) == is_slow:
                    tests_by_future[self._get_executor(test).submit(self._run_test, test)] = test
            for mutant in mutants:
                if (mutant.test in self._slow_tests) == is_slow:
                    future = self._get_executor(mutant.test).submit(self._run_mutant, mutant)
                    mutants_by_future[future] = mutant
        return tests_by_future, mutants_by_future

    def _get_executor(self, test: Test) -> ThreadPoolExecutor:
        return self._executors[test.test_class.is_simulated]

    def _get_class_path(self, module: Path) -> str:
        return self._build.get_class_path(module, self._directory)

    def _start_shared_server(self, options: list[str]) -> TestServer:
        module = self._build.root / SIMULATOR_MODULE
        command = ["nice", "java", *options, *self._java_options]
        return TestServer(command, self._get_class_path(module), module)

    def _split_tests(self, tests: list[Test]) -> list[Test]:
        """Returns tests with each simulated one replaced by its methods, and notes the slow ones."""
        jobs = [test for test in tests if not test.test_class.is_simulated]
        for test in tests:
            if test.test_class.is_simulated:
                is_slow_by_method = self._test_server.list_methods(test)
                self._slow_tests |= {job for job, is_slow in is_slow_by_method.items() if is_slow}
                jobs += is_slow_by_method
        return list(dict.fromkeys(jobs))

    def _run_test(self, test: Test) -> TestResult:
        if test.test_class.is_simulated:
            return self._test_server.run_test(test)
        return self._run_in_new_jvm(test, [])

    def _run_mutant(self, mutant: Mutant) -> TestResult:
        directory = Path(tempfile.mkdtemp(dir=self._directory))
        source = directory / mutant.source.name
        source.write_text(mutant.text)
        class_path = self._get_class_path(self._build.find_module(mutant.source))
        options = ["-proc:none", "-encoding", "UTF-8", "-cp", class_path, "-d", str(directory)]
        self._test_server.compile_sources([*options, str(source)])
        if not mutant.test.test_class.is_simulated:
            return self._run_in_new_jvm(mutant.test, [str(directory)])
        server = self._idle_mutant_servers.get()
        try:
            return server.run_test(mutant.test, directory)
        finally:
            self._idle_mutant_servers.put(server)

    def _run_in_new_jvm(self, test: Test, first_entries: list[str]) -> TestResult:
        module = test.test_class.module
        class_path = os.pathsep.join([*first_entries, self._get_class_path(module)])
        with TestServer(["java", *JVM_OPTIONS, *self._java_options], class_path, module) as server:
            return server.run_test(test)


def report_results(tests_by_future: dict[Future[TestResult], Test]) -> list[Test]:
    """Prints each failure and each class's totals as they arrive, and returns the failed tests."""
    failed_tests = []
    results: dict[TestClass, dict[Test, TestResult]] = defaultdict(dict)
    job_counts = Counter(test.test_class for test in tests_by_future.values())
    for future in as_completed(tests_by_future):
        test = tests_by_future[future]
        try:
            result = future.result()
        except ServerError as error:
            result = TestResult(0, [(str(test), str(error))], 0, "")
        print(result.output, end="")
        for case_name, trace in result.failures:
            lines = [line for line in trace.splitlines() if not line.startswith(FRAMEWORK_FRAMES)]
            print(f"failure in {test.test_class.source.stem}#{case_name}", *lines, sep="\n")
        if result.failures:
            failed_tests.append(test)
        results[test.test_class][test] = result
        if len(results[test.test_class]) == job_counts[test.test_class]:
            print_totals(test.test_class, results[test.test_class])
    return failed_tests


def print_totals(test_class: TestClass, results_by_test: dict[Test, TestResult]) -> None:
    """Prints one line for the jobs of a class."""
    results = results_by_test.values()
    failure_count = sum(len(result.failures) for result in results)
    slowest, slowest_result = max(results_by_test.items(), key=lambda entry: entry[1].seconds)
    print(
        f"{'FAILED' if failure_count else 'passed'} {test_class.source.stem}:",
        f"Tests run: {sum(result.case_count for result in results)}, Failures: {failure_count},",
        f"{sum(result.seconds for result in results):.1f} s"
        + (
            f", {slowest_result.seconds:.1f} s in {slowest.method_pattern}"
            if len(results) > 1
            else ""
        ),
        flush=True,
    )
