"""Probe: the shard and the command are new, while 3 shard nodes, 3 zone nodes, 3 root nodes, the gateway, a backup and an audit run 0.4.0."""

import os
import sys
import time

sys.dont_write_bytecode = True
from harness import *
from restore_steps import *
from support import *


def run_test(devnet: Devnet) -> bool:
    new, old = devnet.executable, get_executable("SHARDNOTE_OLD_BIN")
    devnet.executable = old
    start_devnet(devnet, 1)
    nodes = list_names(devnet)[0]
    payee = devnet.create_wallet("payee", 0)["address"]
    devnet.fund_address(devnet.create_wallet("payer", 0)["address"], "100")
    backup = start_backup(devnet)
    audit = spawn_command(devnet, "audit.log", "audit", "--network", devnet.network_file, "--follow", "--state-dir", "audit")
    wait_until(lambda: new.with_name("ready").exists(), 900)
    old_nodes = [name for name in nodes if name[-1] in "789"]
    devnet.stop_processes([name for name in nodes if name not in old_nodes])
    delete_vote_logs(devnet, list_nodes("shard-0", range(4)))
    devnet.stop_processes(list_nodes("shard-0", range(7, 10)))
    start_servers(devnet, list_nodes("shard-0", range(7, 10)))
    devnet.executable = new
    start_servers(devnet, [name for name in nodes if name not in old_nodes])
    time.sleep(20)

    def run_step(step, *options):
        result = devnet.run_command("recovery", step, "--network", devnet.network_file, *options, "p.bin")
        log_step(f"{step}: {result.exit_status} {result.reply.get('error')}")

    run_step("propose", "--chain", "shard-0")
    for name in list_nodes("shard-0", range(8)):
        run_step("sign", "--accept-unknown", "lost-log,silent", "--key-file", get_key_file(devnet, name))
    run_step("apply")
    time.sleep(20)

    def print_state():
        for name in ["root-0", "zone-0-0", "shard-0-0", "root-9", "zone-0-9", "shard-0-7", "shard-0-9", "gateway-0"]:
            log_step(f"{name}: {read_height(devnet, name)} {devnet.fetch_page(name, '/ready')} {os.listdir(devnet.get_data_directory(name))}")
            print("\n".join("      " + line[:330] for line in devnet.read_log(name).splitlines()[-2:]))

    print_state()
    devnet.executable = old
    log_step(f"old send: {str(devnet.run_wallet('payer', 'send', '--to', payee, '--amount', 1, '--timeout', 40).reply)[:300]}")
    log_step(f"old payee: {devnet.run_wallet('payee', 'balance').reply}")
    log_step(f"old verify: {str(verify_backup(devnet).reply)[:600]}")
    log_step(f"backup={backup.poll()} audit={audit.poll()}")
    for name in ("audit.log", "backup.log"):
        print("\n".join(line[:330] for line in (devnet.root_directory / name).read_text().splitlines()[-6:]))
    devnet.executable = new
    restart_servers(devnet, old_nodes + ["gateway-0"])
    is_ready = wait_until(lambda: all(devnet.fetch_page(name, "/ready")[0] == 200 for name in old_nodes + ["gateway-0"]), 90)
    print_state()
    stop_command(audit)
    result = devnet.inspect_network("audit", "--state-dir", "audit")
    log_step(f"is_ready={is_ready} audit={result.exit_status} {result.reply.get('violations')} {result.reply.get('error')} verify={str(verify_backup(devnet).reply)[:400]}")
    return is_ready and result.exit_status == 0


run_scenario(run_test)
