"""A JVM that stays up and runs tests: the client of TestServer.java."""

import base64
import itertools
import subprocess
import threading
import time
from concurrent.futures import Future
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from incremental_build import TestClass

REQUEST_TIMEOUT_SECONDS = 1800


class ServerError(Exception):
    """A request with no result: the JVM has ended, or a test hangs or does not exist."""


@dataclass(frozen=True)
class Test:
    """The methods of a test class that match method_pattern, or all of them if it is empty."""

    test_class: TestClass
    method_pattern: str

    def __str__(self) -> str:
        return f"{self.test_class.source.stem}#{self.method_pattern}".rstrip("#")


@dataclass(frozen=True)
class TestResult:
    """The outcome of a Test. Each failure is the name of a case and its stack trace.

    output is what the JVM has printed since the previous result.
    """

    case_count: int
    failures: list[tuple[str, str]]
    seconds: float
    output: str


class TestServer:
    """One JVM. Its methods may be called from several threads at once, and then run in parallel."""

    def __init__(self, java_command: list[str], class_path: str, directory: Path) -> None:
        self._process = subprocess.Popen(
            [*java_command, "-ea", "-XX:+ExitOnOutOfMemoryError", "-cp", class_path, "TestServer"],
            cwd=directory,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            errors="replace",
        )
        self._request_ids = itertools.count()
        self._lock = threading.Lock()
        self._replies: dict[str, Future[list[str]]] = {}
        self._has_ended = False
        self._output_lines: list[str] = []
        threading.Thread(target=self._read_replies, daemon=True).start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._process.terminate()
        self._process.wait()

    def compile_sources(self, arguments: list[str]) -> None:
        """Runs javac with arguments, and raises ServerError with its messages if it fails."""
        for messages in self._send_request("compile", *arguments):
            raise ServerError(f"javac failed:\n{messages}")

    def list_methods(self, test: Test) -> dict[Test, bool]:
        """Maps each method of test to whether it has the tag "slow"."""
        fields = self._send_request("list", test.test_class.name, test.method_pattern)
        if not fields:
            raise ServerError(f"no such test: {test}")
        return {
            Test(test.test_class, name): is_slow == "true"
            for name, is_slow in zip(fields[::2], fields[1::2])
        }

    def run_test(self, test: Test, mutant_directory: Path | None = None) -> TestResult:
        """Runs test, with a new class loader that prefers mutant_directory if that is given."""
        start_seconds = time.monotonic()
        names = [test.test_class.name, test.method_pattern]
        case_count, *fields = (
            self._send_request("run-mutant", *names, str(mutant_directory))
            if mutant_directory
            else self._send_request("run", *names)
        )
        if case_count == "0" and not fields:
            raise ServerError(f"no such test: {test}")
        failures = list(zip(fields[::2], fields[1::2]))
        seconds = time.monotonic() - start_seconds
        return TestResult(int(case_count), failures, seconds, self._take_output())

    def _take_output(self) -> str:
        with self._lock:
            lines, self._output_lines = self._output_lines, []
        return "".join(lines)

    def _send_request(self, *fields: str) -> list[str]:
        reply: Future[list[str]] = Future()
        assert self._process.stdin
        with self._lock:
            if self._has_ended:
                raise ServerError("the JVM has ended during an earlier test")
            request_id = str(next(self._request_ids))
            self._replies[request_id] = reply
            print(request_id, *fields, sep="\t", file=self._process.stdin, flush=True)
        try:
            return reply.result(REQUEST_TIMEOUT_SECONDS)
        except TimeoutError:
            raise ServerError(f"no result after {REQUEST_TIMEOUT_SECONDS} s") from None

    def _read_replies(self) -> None:
        assert self._process.stdout
        for line in self._process.stdout:
            if line.startswith("@reply\t"):
                _, request_id, status, *encoded_fields = line.rstrip("\n").split("\t")
                fields = [base64.b64decode(field).decode() for field in encoded_fields]
                reply = self._replies.pop(request_id)
                if status == "ok":
                    reply.set_result(fields)
                else:
                    reply.set_exception(ServerError(fields[0]))
            elif line.strip():
                with self._lock:
                    self._output_lines.append(line)
        message = f"the JVM has ended:\n{self._take_output()}"
        with self._lock:
            self._has_ended = True
            for reply in self._replies.values():
                reply.set_exception(ServerError(message))
