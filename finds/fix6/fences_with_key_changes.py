"""Probe: fences of wallets whose file has 0, 3 or 4 key changes, before, during and after the nodes apply one. Then `backup --from`."""

import os
import shutil
import sys
import time

sys.dont_write_bytecode = True
from harness import *
from restore_steps import *
from support import *


def run_test(devnet: Devnet) -> bool:
    start_devnet(devnet, 1)
    nodes, root = list_nodes("shard-0"), devnet.root_directory
    backup = start_backup(devnet)
    plain = devnet.create_wallet("plain", 0)
    devnet.fund_address(plain["address"], "100")
    changed = root / "changed.toml"
    shutil.copy(devnet.network_file, changed)
    names, keys = ["plain"], []
    for index in range(3):
        keys.append(approve_key_change(devnet, changed, nodes[index], nodes[3:]))
        if index in (0, 2):
            shutil.copy(changed, root / f"changed-{index + 1}.toml")
            names.append(f"file-{index + 1}")
            devnet.require_wallet(names[-1], "create", "--network", root / f"changed-{index + 1}.toml", "--shard", 0)
    stale_counts = []

    def check_fences(label: str) -> None:
        replies = {name: [devnet.run_wallet(name, "balance").reply for _ in range(3)] for name in names}
        states = {name: [reply.get("stale", reply.get("error")) for reply in values] for name, values in replies.items()}
        log_step(f"{label}: {states}")
        stale_counts.append(sum(state is not False for values in states.values() for state in values))

    check_fences("only the files have changes")
    devnet.stop_processes(nodes[7:])
    check_fences("3 other nodes are down")
    start_servers(devnet, nodes[7:])
    devnet.wait_until_ready(nodes)
    devnet.stop_processes(nodes[:1])
    for name in nodes[1:5]:
        set_network_file(devnet, name, root / "changed-1.toml")
        restart_servers(devnet, [name])
        devnet.wait_until_ready([name])
        check_fences(f"{name} has change 1")
    for path in devnet.get_process_directory(nodes[0]).glob("node.key*"):
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    shutil.copy(keys[0], get_key_file(devnet, nodes[0]))
    set_network_file(devnet, nodes[0], root / "changed-1.toml")
    start_servers(devnet, nodes[:1])
    devnet.wait_until_ready(nodes[:1])
    devnet.stop_processes(nodes[7:])
    check_fences("the new key is needed")

    stop_command(backup)
    devnet.stop_all()
    shutil.copytree(root / "backup", root / "intact")
    increments = sorted((root / "backup/increments").glob("*/*"))
    log_step(f"increment_count={len(increments)} intact={get_heights(verify_backup(devnet).reply)}")
    for label, damage in [("truncated", lambda paths: paths[-1].write_bytes(paths[-1].read_bytes()[:-9])), ("three-empty", lambda paths: [path.write_bytes(b"") for path in paths[-3:]]),
                          ("zeroed", lambda paths: paths[-1].write_bytes(bytes(paths[-1].stat().st_size))), ("random", lambda paths: paths[-1].write_bytes(os.urandom(5000))),
                          ("gap", lambda paths: [paths[-1].write_bytes(b""), paths[-2].unlink()]), ("none", lambda paths: None)]:
        shutil.copytree(root / "intact", root / label)
        damage(sorted((root / label / "increments").glob("*/*")))
        for sources in ([label], [label, "intact"]):
            target = f"{label}-{len(sources)}"
            result = devnet.run_command("backup", "--network", root / "intact/network.toml", "--to", target, *[word for source in sources for word in ("--from", source)], timeout_seconds=60)
            report = verify_backup(devnet, target).reply
            log_step(f"{sources}: exit_status={result.exit_status} {str(result.reply.get('error'))[:110]} ok={report.get('ok')} {get_heights(report) if 'chains' in report else report}")
    return not any(stale_counts)


run_scenario(run_test)
