#!/usr/bin/env python3
"""Compiles the changed Java files and their dependents, and prints the command's class path.

It runs no check. Maven runs only after a change to a POM or a .proto file.
"""

import fcntl
import hashlib
import json
import os
import re
import shutil
import subprocess
import sys
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
# A JVM that runs for seconds gains nothing from the optimizing compiler.
JVM_OPTIONS = ["-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xmn256m"]
JAVAC = ["javac", *(f"-J{option}" for option in JVM_OPTIONS), "-proc:none", "-encoding", "UTF-8"]
MAVEN = ["mvn", "--batch-mode", "--quiet", "-Dquick"]
SOURCE_DIRECTORIES = {
    "classes": ["src/main/java", "target/generated-sources/protobuf"],
    "test-classes": ["src/test/java"],
}
SERVER_SOURCE = "dev/TestServer.java"


class BuildError(Exception):
    """A build command that has failed."""


@dataclass(frozen=True)
class TestClass:
    """A class below a module's src/test/java. config/simulated-tests.txt defines is_simulated."""

    module: Path
    source: Path
    name: str
    is_simulated: bool


def run_command(command: list[str], directory: Path) -> None:
    """Raises BuildError with the output of a command that fails."""
    process = subprocess.run(command, cwd=directory, capture_output=True, text=True)
    if process.returncode != 0:
        raise BuildError(f"{command[0]} failed:\n{process.stdout}{process.stderr}")


def hash_files(paths: Iterable[Path]) -> str:
    """Returns one hash of the files' contents."""
    return hashlib.sha256(b"".join(path.read_bytes() for path in sorted(paths))).hexdigest()


class IncrementalBuild:
    """The classes of a tree's default modules, in the root's own target directory."""

    def __init__(self, root: Path) -> None:
        self.root = root
        self.output_directory = root / "target"
        default_section = (root / "pom.xml").read_text().partition("</modules>")[0]
        self.modules = [root / name for name in re.findall("<module>(.+)</", default_section)]

    @cached_property
    def test_classes(self) -> list[TestClass]:
        """Every class below src/test/java, helpers included."""
        lines = (self.root / "config/simulated-tests.txt").read_text().splitlines()
        patterns = [line for line in lines if not line.startswith("#")]
        classes = []
        for module in self.modules:
            directory = module / "src/test/java"
            simulated = {path for pattern in patterns for path in directory.glob(pattern)}
            for path in simulated:
                if "net.jqwik" in path.read_text():
                    raise BuildError(f"{path.name} shares its JVM, but jqwik is not thread-safe")
            for path in sorted(directory.rglob("*.java")):
                name = ".".join(path.relative_to(directory).with_suffix("").parts)
                classes.append(TestClass(module, path, name, path in simulated))
        return classes

    def find_test_class(self, simple_name: str) -> TestClass:
        """Returns the only test class with simple_name."""
        matches = [entry for entry in self.test_classes if entry.source.stem == simple_name]
        if len(matches) != 1:
            raise BuildError(f"{len(matches)} test classes are named {simple_name}, expected 1")
        return matches[0]

    def find_module(self, source: Path) -> Path:
        """Returns the module that contains a file."""
        return next(module for module in self.modules if source.is_relative_to(module))

    def get_class_path(self, module: Path, snapshot_directory: Path | None = None) -> str:
        """Returns the class path of a module's tests."""
        class_root = snapshot_directory or self.output_directory
        entries = [class_root / name for name in SOURCE_DIRECTORIES]
        entries += [other / "src/main/resources" for other in self.modules]
        entries += [module / "src/test/resources", *self._list_libraries([module])]
        return os.pathsep.join(map(str, entries))

    def compile_changes(self, snapshot_directory: Path | None = None) -> None:
        """Brings the classes up to date, or raises BuildError.

        snapshot_directory gets a copy of them, which later builds do not change.
        """
        self.output_directory.mkdir(exist_ok=True)
        with (self.output_directory / "lock").open("w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            self._run_maven_if_needed()
            self._compile_stale_classes()
            for name in SOURCE_DIRECTORIES if snapshot_directory else []:
                # A build deletes a stale class before it writes the new one, so links suffice.
                source, copy = self.output_directory / name, snapshot_directory / name
                shutil.copytree(source, copy, copy_function=os.link)

    def _list_libraries(self, modules: list[Path]) -> list[str]:
        text = os.pathsep.join((module / "target/libraries").read_text() for module in modules)
        return list(dict.fromkeys(text.split(os.pathsep)))

    def _run_maven_if_needed(self) -> None:
        inputs = [directory / "pom.xml" for directory in [self.root, *self.modules]]
        input_hash = hash_files([*inputs, *self.root.glob("*/src/main/protobuf/**/*.proto")])
        # Each module has a stamp, because a clean build deletes its generated sources.
        stamps = [module / "target/input-hash" for module in [self.root, *self.modules]]
        if all(stamp.exists() and stamp.read_text() == input_hash for stamp in stamps):
            return
        # protoc does not delete the class of a removed message.
        for generated in self.root.glob("*/target/generated-sources/protobuf/**/*.java"):
            generated.unlink()
        run_command(
            [*MAVEN, "-Dmaven.main.skip", "-Dprotobuf.compiler.incremental=false", "test-compile"]
            + ["dependency:build-classpath", "-Dmdep.outputFile=target/libraries"]
            + ["-DexcludeGroupIds=org.quorate"],
            self.root,
        )
        for stamp in stamps:
            stamp.write_text(input_hash)

    def _list_sources(self) -> dict[str, Path]:
        """Maps names such as classes/org/quorate/api/Invite to their source files."""
        return {"test-classes/TestServer": self.root / SERVER_SOURCE} | {
            f"{output_name}/{path.relative_to(module / directory).with_suffix('')}": path
            for output_name, directories in SOURCE_DIRECTORIES.items()
            for module in self.modules
            for directory in directories
            for path in (module / directory).rglob("*.java")
        }

    def _delete_stale_classes(self, changed_names: set[str]) -> set[str]:
        """Deletes the changed classes and those that refer to one, and returns their names."""
        changed_types = {name.partition("/")[2].encode() for name in changed_names}
        class_files = {
            path: re.split(r"[$.]", str(path.relative_to(self.output_directory)))[0]
            for path in self.output_directory.glob("*classes/**/*.class")
        }
        stale_names = changed_names | {
            name
            for path, name in class_files.items()
            if not changed_types.isdisjoint(re.findall(rb"org/quorate/[\w/]+", path.read_bytes()))
        }
        for path, name in class_files.items():
            if name in stale_names:
                path.unlink()
        return stale_names

    def _compile_stale_classes(self) -> None:
        index_file = self.output_directory / "source-hashes.json"
        compiled_hashes = json.loads(index_file.read_text()) if index_file.exists() else {}
        sources = self._list_sources()
        hashes = {name: hash_files([path]) for name, path in sources.items()}
        changed_names = {name for name, _ in hashes.items() ^ compiled_hashes.items()}
        if not changed_names:
            return
        stale_names = changed_names | self._delete_stale_classes(
            changed_names & compiled_hashes.keys()
        )
        # After a compile error, the next run must still find the deleted classes stale.
        index_file.write_text(
            json.dumps({name: hashes[name] for name in hashes.keys() - stale_names})
        )
        class_path = os.pathsep.join([*SOURCE_DIRECTORIES, *self._list_libraries(self.modules)])
        for output_name in SOURCE_DIRECTORIES:
            paths = [
                str(path)
                for name, path in sources.items()
                if name in stale_names and name.startswith(f"{output_name}/")
            ]
            if paths:
                command = [*JAVAC, "-g", "-cp", class_path, "-d", output_name, *paths]
                run_command(command, self.output_directory)
        index_file.write_text(json.dumps(hashes))


if __name__ == "__main__":
    build = IncrementalBuild(ROOT)
    try:
        build.compile_changes()
    except BuildError as error:
        sys.exit(str(error))
    print(build.get_class_path(ROOT / "quorate-cli"))
