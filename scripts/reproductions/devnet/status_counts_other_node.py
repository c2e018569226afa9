"""`status --nodes` counts whichever node answers at a seat's address, even one of another chain.

Shard node 0 is down. Root node 0 has moved to its ports, and the network file of `status` lacks
that move. With `--control` the root node stays where it is.
"""

import subprocess
import sys
import tomllib

from harness import Check, Devnet, get_executable, run_command, run_test, sleep_epochs


def move_node(devnet: Devnet, name: str, stopped_name: str) -> None:
    """Restarts the node `name` on the ports of `stopped_name`."""
    devnet.kill_processes([name])
    manifest = tomllib.loads((devnet.directory / "devnet.toml").read_text())
    ports = {entry["name"]: f':{entry["port"]}"' for entry in manifest["processes"]}
    old_port, new_port = ports[name], ports[stopped_name]
    moved_file = devnet.root_directory / "moved.toml"
    moved_file.write_text(
        devnet.network_file.read_text().replace(new_port, ':1"').replace(old_port, new_port)
    )
    config_file = devnet.directory / "processes" / name / "config.toml"
    lines = config_file.read_text().replace(old_port, new_port).splitlines()
    lines = [line for line in lines if not line.startswith("network_file")]
    config_file.write_text("\n".join([f'network_file = "{moved_file}"', *lines, ""]))
    command = [get_executable(), "node", "--config", str(config_file)]
    devnet.child_processes.append(
        subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, text=True)
    )


def check_status(devnet: Devnet) -> list[Check]:
    devnet.kill_processes(["shard-0-0"])
    if "--control" not in sys.argv:
        move_node(devnet, "root-0", "shard-0-0")
    devnet.kill_processes(["shard-0-1", "shard-0-2"])
    sleep_epochs(25)
    chains = run_command("status", "--network", devnet.network_file, "--nodes").body["chains"]
    voting_count = next(row["voting_node_count"] for row in chains if row["chain"] == "shard-0")
    return [Check("the shard has at most 7 voting nodes", True, voting_count <= 7)]


run_test(check_status, "--shards", 1, "--gateways", 1)
