#!/usr/bin/env python3
"""Runs profiles in turn on several machines, each in a new network. See docs/benchmarking.md.

Machines 0 to COUNT - 1 run `share`: the first ones the clients, and the others the nodes. Machine
COUNT runs `merge`, which collects their outputs and writes a report and a time table for each run.
"""

import argparse
import ipaddress
import logging
import re
import shlex
import shutil
import socket
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

from collector import POLL_SECONDS, CollectorClient, start_server

COLLECTOR_PORT = 6999
NODE_PORT = 7000
MAX_BOOTSTRAP_ADDRESS_COUNT = 64

# How long a machine waits for the others to start, and to end a run that the first has ended.
PEER_TIMEOUT_SECONDS = 900
LOG_TAIL_LINE_COUNT = 10


@dataclass(frozen=True)
class Run:
    name: str
    bench_arguments: list[str]


def parse_run(number: int, text: str) -> Run:
    words = shlex.split(text)
    if not words or words[0].startswith("-"):
        raise ValueError(f'a run is a profile followed by options of bench, got "{text}"')
    profile_name = re.sub(r"[^\w-]", "_", Path(words[0]).stem, flags=re.ASCII)[:30]
    return Run(f"{number}-{profile_name}", ["--profile", *words])


def resolve_host(options: argparse.Namespace, index: int) -> str:
    """Returns the IPv4 address of a machine, whose own name may also have a loopback address."""
    name = options.hosts.format(index)
    try:
        addresses = socket.gethostbyname_ex(name)[2]
    except OSError as error:
        raise ValueError(f"cannot resolve {name}, the host of machine {index}: {error}")
    return min(addresses, key=lambda address: ipaddress.ip_address(address).is_loopback)


def run_shares(options: argparse.Namespace, runs: list[Run]) -> bool:
    """Runs this machine's share of each run, and returns whether all have succeeded."""
    if not 0 <= options.index < options.count or not 0 < options.client_count < options.count:
        raise ValueError(
            f"--index must be in [0, {options.count}) and --client-count in [1, {options.count}),"
            f" got {options.index} and {options.client_count}"
        )
    collector_address = resolve_host(options, options.count)
    exit_codes = []
    for run in runs:
        collector = CollectorClient(collector_address, COLLECTOR_PORT, run.name)
        directory = options.directory / run.name
        directory.mkdir(parents=True)
        logging.info("%s: waiting for the collector at %s", run.name, collector_address)
        collector.wait_for_file("start", 2 * PEER_TIMEOUT_SECONDS)
        log_file = directory / f"bench-{options.index}.log"
        try:
            exit_code = run_bench(options, run, collector, log_file)
        except (OSError, ValueError, subprocess.CalledProcessError) as error:
            with log_file.open("a") as log:
                print(error, getattr(error, "stderr", ""), file=log)
            exit_code = 1
        logging.info("%s: exit code %d; the log is %s", run.name, exit_code, log_file)
        upload_outputs(options.index, directory, collector, exit_code)
        exit_codes.append(exit_code)
    return not any(exit_codes)


def run_bench(
    options: argparse.Namespace, run: Run, collector: CollectorClient, log_file: Path
) -> int:
    directory = log_file.parent
    command = [
        options.quorate,
        "bench",
        *run.bench_arguments,
        f"--run-id={run.name}",
        f"--share={options.index}/{options.count}",
        f"--client-shares={options.client_count}",
        "--separate-clients",
        f"--invite={prepare_invite(options, directory, collector)}",
        f"--host={resolve_host(options, options.index)}",
        f"--base-port={NODE_PORT}",
        f"--data-directory={directory / 'data'}",
        f"--history={directory}/history-{options.index}.jsonl",
        f"--result={directory}/result-{options.index}.json",
    ]
    logging.info("%s: started", run.name)
    with log_file.open("w") as log:
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    while process.poll() is None:
        if collector.read_file("abort") is not None:
            process.terminate()
        time.sleep(POLL_SECONDS)
    return process.returncode


def prepare_invite(
    options: argparse.Namespace, directory: Path, collector: CollectorClient
) -> Path:
    """Returns the invite of the network that the first machine with nodes creates."""
    invite_file = directory / "invite"
    if options.index == options.client_count:
        invite_file.write_text(
            run_quorate(
                options,
                "init",
                f"--data-directory={directory}/data/node-0",
                f"--listen={resolve_host(options, options.index)}:{NODE_PORT}",
            )
        )
        collector.upload_file(invite_file)
    invite_file.write_bytes(collector.wait_for_file("invite", PEER_TIMEOUT_SECONDS))
    if options.index < options.client_count:
        # One node cannot serve the routes to all clients.
        indexes = range(options.client_count, options.count)[:MAX_BOOTSTRAP_ADDRESS_COUNT]
        addresses = ",".join(f"{resolve_host(options, index)}:{NODE_PORT}" for index in indexes)
        invite_file.write_text(
            run_quorate(options, "invite", f"--invite={invite_file}", f"--bootstrap={addresses}")
        )
    return invite_file


def run_quorate(options: argparse.Namespace, *arguments: str) -> str:
    command = [options.quorate, *arguments]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def upload_outputs(index: int, directory: Path, collector: CollectorClient, exit_code: int) -> None:
    """Deletes the stores, which the next run needs room for. The exit code goes last."""
    with (directory / f"nodes-{index}.log").open("wb") as node_logs:
        for log_file in sorted(directory.glob("data/*.log")):
            node_logs.write(f"==> {log_file.name}\n".encode() + log_file.read_bytes())
    shutil.rmtree(directory / "data", ignore_errors=True)
    outputs = sorted(directory.glob(f"*-{index}.*"))
    exit_file = directory / f"exit-{index}"
    exit_file.write_text(str(exit_code))
    for file in [*outputs, exit_file]:
        collector.upload_file(file)


def merge_runs(options: argparse.Namespace, runs: list[Run]) -> bool:
    """Collects and merges each run, and returns whether all have succeeded."""
    directories = [options.directory / run.name for run in runs]
    for directory in directories:
        directory.mkdir(parents=True)
    options.output_directory.mkdir(parents=True, exist_ok=True)
    start_server(resolve_host(options, options.count), COLLECTOR_PORT, options.directory)
    (directories[0] / "start").touch()
    successes = []
    for index, directory in enumerate(directories):
        logging.info("%s: waiting for %d shares", directory.name, options.count)
        wait_for_shares(directory, options.count)
        if index + 1 < len(directories):
            (directories[index + 1] / "start").touch()
        successes.append(merge_run(options, directory))
    logging.info("%d of %d runs have succeeded", sum(successes), len(successes))
    return all(successes)


def wait_for_shares(directory: Path, count: int) -> None:
    """Returns when all have ended. Aborts the run if one fails before it has any result."""
    missing_indexes = set(range(count))
    deadline = float("inf")
    while missing_indexes:
        if time.monotonic() > deadline:
            raise TimeoutError(
                f"{directory.name}: shares {sorted(missing_indexes)} have not ended within"
                f" {PEER_TIMEOUT_SECONDS} s of the first; the others' outputs are in {directory}"
            )
        time.sleep(POLL_SECONDS)
        for index in sorted(missing_indexes):
            exit_file = directory / f"exit-{index}"
            if not exit_file.exists():
                continue
            missing_indexes.remove(index)
            deadline = min(deadline, time.monotonic() + PEER_TIMEOUT_SECONDS)
            if exit_file.read_text() != "0" and not (directory / "abort").exists():
                lines = (directory / f"bench-{index}.log").read_text(errors="replace").splitlines()
                tail = "\n".join(lines[-LOG_TAIL_LINE_COUNT:])
                logging.error("%s: share %d has failed:\n%s", directory.name, index, tail)
                result_file = directory / f"result-{index}.json"
                if not result_file.exists() or result_file.stat().st_size == 0:
                    (directory / "abort").touch()


def merge_run(options: argparse.Namespace, directory: Path) -> bool:
    prefix = f"{options.output_directory}/{directory.name}"
    with open(f"{prefix}.log", "wb") as logs:
        for index in range(options.count):
            logs.write(f"==> share {index}\n".encode())
            logs.write((directory / f"bench-{index}.log").read_bytes())
    if (directory / "abort").exists():
        logging.error("%s: aborted; the shares' logs are in %s.log", directory.name, prefix)
        return False
    indexes = range(options.count)
    command = [
        options.quorate,
        "bench-merge",
        "--json",
        f"--time-table={prefix}.md",
        f"--clock-tolerance={options.clock_tolerance}",
        *(f"--result={directory}/result-{index}.json" for index in indexes),
        *(f"--history={directory}/history-{index}.jsonl" for index in indexes),
    ]
    with open(f"{prefix}.json", "w") as report:
        exit_code = subprocess.run(command, stdout=report).returncode
    logging.info("%s: merged with exit code %d into %s.md", directory.name, exit_code, prefix)
    return exit_code == 0


def create_parser() -> argparse.ArgumentParser:
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--count", type=int, required=True, help="machines, without the collector")
    common.add_argument("--hosts", required=True, help="a machine's name, with {} for its index")
    common.add_argument("--quorate", default="quorate", help="the launcher")
    common.add_argument("--directory", type=Path, required=True, help="for stores and histories")
    common.add_argument(
        "runs", nargs="+", metavar="RUN", help='such as "standard --duration 120s --warm-up 40s"'
    )
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(required=True, metavar="{share,merge}")
    share = commands.add_parser("share", parents=[common])
    share.add_argument("--index", type=int, required=True, help="of this machine")
    share.add_argument("--client-count", type=int, required=True, help="machines with clients")
    share.set_defaults(command=run_shares)
    merge = commands.add_parser("merge", parents=[common])
    merge.add_argument("--output-directory", type=Path, required=True, help="for the reports")
    merge.add_argument("--clock-tolerance", default="50ms", help="see bench-merge")
    merge.set_defaults(command=merge_runs)
    return parser


def main() -> int:
    logging.basicConfig(format="%(asctime)s %(message)s", level=logging.INFO)
    options = create_parser().parse_args()
    try:
        if "{}" not in options.hosts:
            raise ValueError(f'--hosts must contain {{}}, got "{options.hosts}"')
        runs = [parse_run(number, text) for number, text in enumerate(options.runs, start=1)]
        return 0 if options.command(options, runs) else 1
    except (OSError, ValueError) as error:
        logging.error("%s", error)
        return 2


if __name__ == "__main__":
    sys.exit(main())
