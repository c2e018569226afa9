"""Functions that the scripts in this directory share. They use only documented commands and files."""

import os
import re
import shutil
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent))

from harness import Devnet, Json, require_condition, wait_until  # noqa: E402


def enter_namespaces() -> None:
    """Restarts the script in its own user, mount and network namespaces, which need `unshare` and `ip`."""
    if os.environ.get("SHARDNOTE_IN_NAMESPACES"):
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        return
    command = ["unshare", "--map-root-user", "--mount", "--net"]
    if not shutil.which("unshare") or subprocess.run([*command, "ip", "link", "set", "lo", "up"]).returncode != 0:
        sys.exit(2)
    os.execvpe("unshare", [*command, sys.executable, *sys.argv], os.environ | {"SHARDNOTE_IN_NAMESPACES": "1"})


def generate_benchmark_network(devnet: Devnet, *options: object) -> None:
    command = [devnet.executable.with_name("shardnote-bench"), "network", "generate", "--dir", devnet.directory, *options]
    subprocess.run(list(map(str, command)), check=True, capture_output=True)


def start_load(devnet: Devnet, rate: int, seconds: int) -> subprocess.Popen[bytes]:
    """Returns once the first transfers are submitted. The report goes to `load.json`."""
    command = [devnet.executable.with_name("shardnote-bench"), "load", "--json", "--network-directory", devnet.directory]
    command += ["--rate", rate, "--seconds", seconds, "--wallets", 0, "--proving-delay-ms", 0]
    log_path = devnet.root_directory / "load.log"
    with (devnet.root_directory / "load.json").open("wb") as stdout, log_path.open("wb") as stderr:
        devnet.children.append(subprocess.Popen(list(map(str, command)), stdout=stdout, stderr=stderr))
    require_condition(wait_until(lambda: " s: " in log_path.read_text(), 120), "the load has not started")
    return devnet.children[-1]


def read_height(devnet: Devnet, name: str) -> int:
    return int(devnet.read_metric(name, "node_services_height") or 0)


def get_key_file(devnet: Devnet, name: str) -> Path:
    return devnet.get_process_directory(name) / "node.key"


def delete_vote_logs(devnet: Devnet, names: Iterable[str]) -> None:
    for name in names:
        for path in devnet.get_process_directory(name).glob("*.wal"):
            path.unlink()


def set_network_file(devnet: Devnet, name: str, network_file: Path) -> None:
    path = devnet.get_process_directory(name) / "config.toml"
    path.write_text(re.sub(r"(?m)^network_file = .*$", f'network_file = "{network_file}"', path.read_text()))


def approve_key_change(devnet: Devnet, network_file: Path, name: str, approvers: Iterable[str]) -> Path:
    """Runs steps 1 to 3 of docs/node.md for the seat `name`, applies the change to `network_file`, and returns the new key file."""
    member: Json = devnet.read_manifest()[name]["member"]
    directory = devnet.root_directory / f"new-{name}"
    devnet.require_command("genesis", "init-node", "--dir", directory, "--chain", member["chain"], "--operator", "new", "--host", "127.0.0.1")
    new_key = re.search(r'public_key = "(\w+)"', next(directory.glob("*.descriptor.toml")).read_text())
    require_condition(new_key, "the descriptor has no public_key")
    files = ["--network", network_file, directory / "change.toml"]
    devnet.require_command("committee", "propose", *files, "--old-key", member["public_key"], "--new-key", new_key[1])
    for approver in approvers:
        devnet.require_command("committee", "approve", *files, "--key-file", get_key_file(devnet, approver))
    devnet.require_command("committee", "apply", *files)
    return directory / "node.key"


def start_servers(devnet: Devnet, names: Iterable[str], environment: dict[str, str] | None = None) -> None:
    """Starts nodes or gateways without waiting for them, and writes the pid files that `stop_processes` reads."""
    for name in names:
        process = devnet.spawn_server("gateway" if name.startswith("gateway") else "node", name, environment)
        (devnet.get_process_directory(name) / "pid").write_text(str(process.pid))


def restart_servers(devnet: Devnet, names: list[str]) -> None:
    devnet.stop_processes(names)
    start_servers(devnet, names)


def prepare_shard(devnet: Devnet, shard: int, zone: int, first_port: int) -> list[Path]:
    """Runs the steps of docs/growth.md up to `--initialize`, and returns the configuration files of the new nodes."""
    descriptors, config_files = devnet.root_directory / f"descriptors-{shard}", []
    descriptors.mkdir()
    for index in range(10):
        directory, port = devnet.root_directory / f"shard-{shard}-{index}", first_port + 2 * index
        options = ["--chain", f"shard-{shard}", "--operator", f"operator-{index}", "--host", "127.0.0.1", "--api-port", port, "--peer-port", port + 1]
        devnet.require_command("genesis", "init-node", "--dir", directory, *options)
        shutil.copy(next(directory.glob("*.descriptor.toml")), descriptors)
        config_files.append(directory / "node.toml")
    treasury = re.findall(r'treasury = "(\w+)"', devnet.network_file.read_text())[0]
    files = ["--network", devnet.network_file, descriptors / "growth.toml"]
    devnet.require_command("config", "propose", *files, "--descriptors", descriptors, "--add-shard", f"{zone}:{treasury}", "--test-network")
    for name in [f"root-{index}" for index in range(7)]:
        devnet.require_command("config", "approve", *files, "--key-file", get_key_file(devnet, name))
    devnet.require_command("config", "submit", *files)
    for path in config_files:
        shutil.copy(devnet.network_file, path.parent)
        devnet.require_command("node", "--config", path, "--initialize")
    return config_files


def start_added_nodes(devnet: Devnet, config_files: list[Path]) -> list[subprocess.Popen[bytes]]:
    processes = []
    for path in config_files:
        with path.with_name("log").open("ab") as log:
            processes.append(subprocess.Popen([str(devnet.executable), "node", "--config", str(path)], stdout=log, stderr=log))
    devnet.children.extend(processes)
    return processes
