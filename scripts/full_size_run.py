#!/usr/bin/env python3
"""The steps of a full-size run of the member path. docs/benchmarks.md describes them.

No step reaches into another host. `trial` runs all of them at a small size on this machine.
"""

import argparse
import contextlib
import itertools
import json
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

# The site of each seat of a committee. The first site fails, with 3 seats and one operator.
SEAT_SITES = "abcdabcdab"
OPERATOR_SITES = "abcdb"
LOST_SITE = "a"
GENERATOR_SITES = "bcd"
NULLIFIER_COUNT = 2_000_000_000
ACCOUNT_COUNT = 40_000_000
TRIAL_SETUP_SECONDS = 45


@dataclass
class Machine:
    site: str
    role: str
    operator_index: int | None = None
    name: str = ""

    def format_line(self) -> str:
        role = "shard-gateway" if self.role == "generator" else self.role
        operator = "" if self.operator_index is None else f" operator={self.operator_index}"
        return f"{self.name} {role}{operator} site={self.site}\n"


def plan_machines(options: argparse.Namespace) -> list[Machine]:
    """Returns the machines in the order of the host list. Their numbers ascend by role and site."""
    machines = [
        Machine(site, "node") for site in SEAT_SITES * (options.node_hosts // len(SEAT_SITES))
    ]
    for index, site in enumerate(OPERATOR_SITES):
        for role in ["serving", "ingest", "sync"]:
            machines += [
                Machine(site, role, index) for _ in range(getattr(options, f"{role}_hosts"))
            ]
    machines += [
        Machine(site, "generator")
        for site in itertools.islice(itertools.cycle(GENERATOR_SITES), options.generator_hosts)
    ]
    for number, machine in enumerate(sorted(machines, key=get_group), options.first_host_number):
        machine.name = options.host_format.format(number)
    return machines


def get_group(machine: Machine) -> tuple[bool, str, str]:
    """Node hosts come first, because they load their state before the others are needed."""
    return machine.role != "node", machine.role, machine.site


def build_command(options: argparse.Namespace, *arguments: object) -> list[str]:
    return [str(argument) for argument in [options.bin / "shardnote-bench", *arguments, "--json"]]


def generate_network(options: argparse.Namespace) -> None:
    """Writes the network, and prints the groups of machines in the order of their numbers."""
    machines = plan_machines(options)
    if options.checkpoints_from:
        checkpoints = ["--checkpoints-from", options.checkpoints_from]
    else:
        checkpoints = ["--checkpoint-nullifiers", options.nullifiers // options.shards]
        checkpoints += ["--checkpoint-accounts", options.accounts // options.shards]
    with tempfile.NamedTemporaryFile("w") as hosts_file:
        hosts_file.writelines(machine.format_line() for machine in machines)
        hosts_file.flush()
        arguments = [
            "network",
            "generate",
            "--dir",
            options.dir,
            "--hosts",
            hosts_file.name,
            "--tls",
        ]
        arguments += [
            "--shards",
            options.shards,
            "--epoch-ms",
            options.epoch_ms,
            "--node-threads",
            1,
        ]
        arguments += ["--base-port", options.base_port, *checkpoints]
        if options.ingest_hosts:
            arguments += ["--ingest-partitions", options.ingest_partitions]
        subprocess.run(build_command(options, *arguments), check=True, stdout=sys.stderr)
    (options.dir / "hosts.txt").write_text("".join(machine.format_line() for machine in machines))
    groups = itertools.groupby(sorted(map(get_group, machines)))
    print(
        json.dumps(
            [
                {"role": role, "site": site, "count": len(list(group))}
                for (_, role, site), group in groups
            ]
        )
    )


def list_hosts(options: argparse.Namespace, role: str | None = None) -> list[str]:
    rows = [line.split() for line in (options.dir / "hosts.txt").read_text().splitlines()]
    return [row[0] for row in rows if role in (None, row[1])]


def build_start_command(options: argparse.Namespace, host: str, data_directory: Path) -> list[str]:
    return build_command(
        options,
        "network",
        "start",
        "--dir",
        options.dir,
        "--host",
        host,
        "--data-directory",
        data_directory,
    )


def build_run_command(
    options: argparse.Namespace,
    host: str,
    data_directory: Path,
    start_at: int,
    output_directory: Path,
) -> list[str]:
    """A generator host runs its part of the load, and every other host its share of the faults."""
    generators = list_hosts(options, "shard-gateway")
    if host not in generators:
        arguments = [
            "network",
            "faults",
            "--dir",
            options.dir,
            "--lost-site",
            LOST_SITE,
            "--host",
            host,
        ]
        arguments += ["--data-directory", data_directory, "--start-at", start_at]
        arguments += ["--slow", options.slow] if options.slow else []
        arguments += (
            ["--silence", options.outage] if options.outage and not options.external_outage else []
        )
        return build_command(options, *arguments)
    index = generators.index(host)
    arguments = [
        "load",
        "--network-directory",
        options.dir,
        "--rate",
        options.rate,
        "--seconds",
        options.seconds,
    ]
    arguments += [
        "--parts",
        len(generators),
        "--part",
        index,
        "--start-at",
        start_at,
        "--wallets",
        0,
    ]
    arguments += ["--output", output_directory / f"part-{index}.json"]
    if options.member_rate:
        arguments += ["--member-rate", options.member_rate]
        arguments += ["--production-percent", options.production_percent]
    arguments += ["--wallet-pairs", options.wallet_pairs] if options.wallet_pairs else []
    arguments += ["--outage", f"none:{options.outage}"] if options.outage else []
    return build_command(options, *arguments)


def start_host(options: argparse.Namespace) -> None:
    sys.exit(subprocess.call(build_start_command(options, options.host, options.data_directory)))


def run_host(options: argparse.Namespace) -> None:
    command = build_run_command(
        options, options.host, options.data_directory, options.start_at, options.output_directory
    )
    sys.exit(subprocess.call(command))


def run_concurrently(commands: list[list[str]]) -> int:
    """Returns the number of commands that have failed."""
    processes = [subprocess.Popen(command, stdout=subprocess.DEVNULL) for command in commands]
    return sum(process.wait() != 0 for process in processes)


def run_trial(options: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory(prefix="shardnote-trial-") as name:
        directory = Path(name)
        options.dir = directory / "network"
        with contextlib.redirect_stdout(sys.stderr):
            generate_network(options)
        hosts = list_hosts(options)
        try:
            if run_concurrently(
                [build_start_command(options, host, directory / host) for host in hosts]
            ):
                sys.exit("a host has not started")
            start_at = int(time.time()) + TRIAL_SETUP_SECONDS
            commands = [
                build_run_command(options, host, directory / host, start_at, directory)
                for host in hosts
            ]
            failure_count = run_concurrently(commands)
        finally:
            shardnote = str(options.bin / "shardnote")
            run_concurrently(
                [
                    [shardnote, "devnet", "down", "--dir", str(directory / host), "--host", host]
                    for host in hosts
                ]
            )
        sys.exit(
            subprocess.call(build_command(options, "merge", *directory.glob("part-*.json")))
            or failure_count > 0
        )


def add_network_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--host-format", default="host-{}", help="gives a machine's name from its number"
    )
    parser.add_argument(
        "--checkpoints-from", type=Path, help="the network file of an earlier `generate`"
    )
    defaults = {
        "first-host-number": 0,
        "base-port": 7000,
        "epoch-ms": 1000,
        "shards": 64,
        "ingest-partitions": 2,
    }
    defaults |= {
        "node-hosts": 90,
        "generator-hosts": 64,
        "nullifiers": NULLIFIER_COUNT,
        "accounts": ACCOUNT_COUNT,
    }
    for option, default in defaults.items():
        parser.add_argument(f"--{option}", type=int, default=default, help="default: %(default)s")
    for role, default in [("serving", 10), ("ingest", 4), ("sync", 1)]:
        parser.add_argument(
            f"--{role}-hosts",
            type=int,
            default=default,
            help="of each operator; default: %(default)s",
        )


def add_load_options(parser: argparse.ArgumentParser) -> None:
    for option, default in {
        "rate": 20_000,
        "member-rate": 20_000,
        "production-percent": 3,
        "wallet-pairs": 64,
        "seconds": 180,
    }.items():
        parser.add_argument(f"--{option}", type=int, default=default, help="default: %(default)s")
    parser.add_argument(
        "--outage",
        default="60:120",
        help="START:END of the lost site, or empty; default: %(default)s",
    )
    parser.add_argument(
        "--external-outage",
        action="store_true",
        help="a firewall cuts the site off, so pause none of it",
    )
    parser.add_argument("--slow", default="", help="START:END of the slow host in every zone")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--bin", type=Path, default=Path("target/release"), help="holds both executables"
    )
    steps = parser.add_subparsers(required=True)
    generate, start, run, trial = (
        steps.add_parser(name) for name in ["generate", "start", "run", "trial"]
    )
    for step, function in [
        (generate, generate_network),
        (start, start_host),
        (run, run_host),
        (trial, run_trial),
    ]:
        step.set_defaults(function=function)
    for step in [generate, start, run]:
        step.add_argument("--dir", type=Path, required=True)
    for step in [start, run]:
        step.add_argument("--host", required=True)
        step.add_argument("--data-directory", type=Path, required=True)
    run.add_argument("--start-at", type=int, required=True)
    run.add_argument("--output-directory", type=Path, required=True)
    for step in [generate, trial]:
        add_network_options(step)
    for step in [run, trial]:
        add_load_options(step)
    trial.set_defaults(
        host_format="127.0.0.{}", first_host_number=1, shards=4, nullifiers=400_000, accounts=8000
    )
    trial.set_defaults(
        node_hosts=10, generator_hosts=2, serving_hosts=1, ingest_hosts=1, ingest_partitions=1
    )
    trial.set_defaults(
        rate=200, member_rate=10, wallet_pairs=2, seconds=30, outage="10:20", slow="0:30"
    )
    trial.set_defaults(production_percent=50)
    options = parser.parse_args()
    options.function(options)


if __name__ == "__main__":
    main()
