"""The steps of docs/backup.md on a devnet, for the scripts in this directory."""

import os
import shutil
import signal
import subprocess
import sys
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
from harness import Devnet, Json, Result, log_step, require_condition, wait_until

EPOCH_MS = int(os.environ.get("EPOCH_MS", "2000"))


def start_devnet(devnet: Devnet, shard_count: int, gateway_count: int = 1) -> None:
    """The environment variable BASE_PORT keeps other devnets from taking the ports of stopped processes."""
    ports = ["--base-port", os.environ["BASE_PORT"]] if "BASE_PORT" in os.environ else []
    devnet.start_all("--shards", shard_count, "--gateways", gateway_count, "--epoch-ms", EPOCH_MS, *ports)


def list_names(devnet: Devnet) -> tuple[list[str], list[str]]:
    """Returns the names of the nodes and of the gateways."""
    names = list(devnet.read_manifest())
    return [name for name in names if name.startswith(("root", "zone", "shard"))], [name for name in names if name.startswith("gateway")]


def spawn_command(devnet: Devnet, log_name: str, *arguments: object) -> subprocess.Popen[bytes]:
    with (devnet.root_directory / log_name).open("ab") as log:
        command = [str(devnet.executable), *map(str, arguments)]
        devnet.children.append(subprocess.Popen(command, stdout=log, stderr=log, cwd=devnet.root_directory))
    return devnet.children[-1]


def start_backup(devnet: Devnet, directory: str = "backup", *options: object) -> subprocess.Popen[bytes]:
    return spawn_command(devnet, f"{directory}.log", "backup", "--network", devnet.network_file, "--to", directory, "--follow", *options)


def stop_command(process: subprocess.Popen[bytes]) -> None:
    process.kill()
    process.wait()


def verify_backup(devnet: Devnet, directory: str = "backup", *options: object) -> Result:
    return devnet.run_command("backup", "verify", "--from", directory, *options)


def delete_disks(devnet: Devnet, surviving_names: Iterable[str] = ()) -> None:
    """Kills every process, and keeps only the keys and configurations of those not in `surviving_names`."""
    nodes, gateways = list_names(devnet)
    devnet.stop_processes(nodes + gateways, signal.SIGKILL)
    for name in set(nodes + gateways) - set(surviving_names):
        shutil.rmtree(devnet.get_data_directory(name), ignore_errors=True)
        for path in devnet.get_process_directory(name).glob("node.key.*"):
            shutil.rmtree(path) if path.is_dir() else path.unlink()


def restore_nodes(devnet: Devnet, directory: str = "backup", *options: object, surviving_names: Iterable[str] = ()) -> None:
    """Step 2: restores each node without a data directory, and starts all nodes and the surviving gateways."""
    nodes, gateways = list_names(devnet)

    def restore_node(name: str) -> None:
        devnet.require_command("restore", "--from", directory, "--config", devnet.get_process_directory(name) / "config.toml", *options)

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(restore_node, [name for name in nodes if name not in surviving_names]))
    names = nodes + [name for name in gateways if name in surviving_names]
    devnet.start_processes(names)
    for name in names:
        require_condition(wait_until(lambda: devnet.fetch_page(name, "/health")[0] == 200, 60), f"{name} does not answer")


def recover_network(devnet: Devnet, proposals: str = "proposals", *options: object) -> Result:
    """Step 3, with the keys of all nodes."""
    keys = [devnet.get_process_directory(name) / "node.key" for name in list_names(devnet)[0]]
    arguments = ["--network", devnet.network_file, "--proposals", proposals, "--accept-unknown", "lost-log,silent", *options]
    return devnet.run_command("recovery", "network", *arguments, "--key-file", *keys)


def start_gateways(devnet: Devnet) -> None:
    """Step 4."""
    gateways = list_names(devnet)[1]
    devnet.start_processes([name for name in gateways if not devnet.find_pid(name)])
    devnet.wait_until_ready(gateways)


def restore_network(devnet: Devnet, directory: str = "backup", *options: object, proposals: str = "proposals") -> None:
    """Deletes every disk, and runs steps 2 to 4."""
    delete_disks(devnet)
    restore_nodes(devnet, directory, *options)
    result = recover_network(devnet, proposals)
    require_condition(result.reply.get("is_complete"), f"recovery network failed: {result}")
    start_gateways(devnet)
    log_step(f"restored the network from directory={directory} with options={options}")


def get_heights(report: Json) -> dict[str, int]:
    return {row["chain"]: row["height"] for row in report["chains"]}
