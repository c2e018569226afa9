"""The proposal of an undone configuration is still valid, and submitting it again makes every later restore impossible.

The guide deletes the keys of the undone shard's nodes. Control: the first restore, without that shard.
Passes if the second submission is refused, or if the second restore completes.
"""

import shutil

import restore_steps as steps  # isort: skip
from harness import Devnet, list_nodes, log_step, require_condition, run_scenario


def run_restores(devnet: Devnet) -> bool:
    steps.start_devnet(devnet, shard_count=1)
    root, network = devnet.root_directory, ["--network", devnet.network_file]
    devnet.require_command("backup", *network, "--to", "backup")
    old_network = devnet.network_file.read_bytes()
    (root / "descriptors").mkdir()
    first_port = max(entry["port"] for entry in devnet.read_manifest().values()) + 10
    for index in range(10):
        ports = ["--peer-port", first_port + 2 * index, "--api-port", first_port + 2 * index + 1]
        devnet.require_command("genesis", "init-node", "--dir", f"added/node-{index}", "--chain", "shard-1", "--operator", f"operator-{index}", "--host", "127.0.0.1", *ports)
        shutil.copy(next((root / "added" / f"node-{index}").glob("*.descriptor.toml")), root / "descriptors" / f"{index}.descriptor.toml")
    treasury = devnet.require_command("genesis", "init-account")["account"]
    devnet.require_command("config", "propose", *network, "growth.toml", "--descriptors", "descriptors", "--add-shard", f"0:{treasury}", "--test-network")
    for name in list_nodes("root", range(7)):
        devnet.require_command("config", "approve", *network, "growth.toml", "--key-file", devnet.get_process_directory(name) / "node.key")
    devnet.require_command("config", "submit", *network, "growth.toml")
    steps.delete_disks(devnet)
    devnet.network_file.write_bytes(old_network)
    shutil.rmtree(root / "added")
    steps.restore_network(devnet)
    result = devnet.run_command("config", "submit", *network, "growth.toml")
    log_step(f"the repeated submission has exit_status={result.exit_status} {result.reply}")
    if result.exit_status != 0:
        return True
    devnet.require_command("backup", *network, "--to", "second")
    log_step(f"status={devnet.inspect_network('status').reply['summary']}; verify has ok={steps.verify_backup(devnet, 'second').reply['ok']}")
    steps.delete_disks(devnet)
    steps.restore_nodes(devnet, "second")
    result = steps.recover_network(devnet, "second-proposals")
    log_step(f"the second restore has is_complete={result.reply.get('is_complete')} error={result.reply.get('error')}")
    return bool(result.reply.get("is_complete"))


run_scenario(run_restores)
