"""Probe: `backup --from` with survivors that have over 4,096 later shard blocks, of which the newest cite lost seals."""

import os
import shutil
import signal
import sys
import time

sys.dont_write_bytecode = True
from harness import *
from restore_steps import *
from support import *


def run_test(devnet: Devnet) -> bool:
    devnet.start_all("--shards", 1, "--gateways", 1, "--epoch-ms", EPOCH_MS, "--base-port", os.environ["BASE_PORT"])
    root = devnet.root_directory
    devnet.require_command("backup", "--network", devnet.network_file, "--to", "backup")
    require_condition(wait_until(lambda: read_height(devnet, "shard-0-0") > 300, 120), "the shard is slow")
    devnet.stop_processes(["root-9", "zone-0-9", "gateway-0"])
    cut_height = read_height(devnet, "shard-0-0")
    log_step(f"cut_height={cut_height}")
    wait_until(lambda: read_height(devnet, "shard-0-0") > cut_height + 4300, 500)
    log_step(f"height={read_height(devnet, 'shard-0-0')}")
    devnet.stop_all()
    sources = [word for name in ("root-9", "zone-0-9", "shard-0-0") for word in ("--from", devnet.get_data_directory(name))]
    for release in (devnet.executable, Path("/work/rel/last/shardnote")):
        devnet.executable, target = release, f"backup-{release.parent.name}"
        shutil.copytree(root / "backup", root / target)
        result = devnet.run_command("backup", "--network", f"{target}/network.toml", "--to", target, *sources)
        log_step(f"{release}: {result.exit_status} {result.reply.get('error')} {get_heights(verify_backup(devnet, target).reply)}")
    return True


run_scenario(run_test)
