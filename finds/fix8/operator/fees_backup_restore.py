"""Collects fees, copies damaged backups, and restores the devnet in SHARDNOTE_DEVNET beside a running backup, with payments."""
import os, shutil, signal, sys, time, threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from harness import *
from restore_steps import *

def run_test(devnet):
    devnet.directory = Path(os.environ["SHARDNOTE_DEVNET"]); devnet.network_file = devnet.directory / "network.toml"
    root = devnet.root_directory
    devnet.require_command("backup", "--network", devnet.network_file, "--to", "old")
    backup = start_backup(devnet)
    wallets = {name: devnet.create_wallet(name, shard) for name, shard in [("a", 0), ("b", 1), ("float", 0)]}
    for name in "ab": devnet.fund_address(wallets[name]["address"], "100")
    settled, is_stopped = [], threading.Event()
    def run_payer(name, payee):
        while not is_stopped.is_set():
            payment_id = f"p{time.time_ns()}"
            if devnet.run_wallet(name, "send", "--to", wallets[payee]["address"], "--amount", 1, "--id", payment_id).reply.get("status") == "settled":
                settled.append((name, payment_id))
    threads = [threading.Thread(target=run_payer, args=pair) for pair in ("ab", "ba")]
    for thread in threads: thread.start()
    def collect_fees(directory):
        result = devnet.run_command("reserve", "--dir", directory, "collect-fees", "--network", devnet.network_file, "--mnemonics", devnet.directory / "treasury/mnemonic", "--to", wallets["float"]["address"])
        log_step(f"{directory}: {result.exit_status} {str(result.reply.get('shards'))[:600]}")
    with ThreadPoolExecutor(2) as executor: list(executor.map(collect_fees, ["fees-1", "fees-2"]))
    collect_fees("fees-1")
    log_step(f"float={devnet.require_wallet('float', 'balance')['private']}")
    is_stopped.set()
    for thread in threads: thread.join()
    def read_balances(): return {name: devnet.require_wallet(name, "balance")["private"] for name in wallets}
    expected = read_balances(); time.sleep(12)
    shutil.copytree(root / "backup", root / "snapshot")
    paths = sorted((root / "snapshot/increments").glob("*/*"))
    log_step(f"old={get_heights(verify_backup(devnet, 'old').reply)} increments={len(paths)} backup={get_heights(verify_backup(devnet, 'snapshot').reply)}")
    delete_disks(devnet)
    for label, index, damage in [("truncated", -1, lambda data: data[:-9]), ("flipped", -3, lambda data: data[:-200] + bytes([data[-200] ^ 1]) + data[-199:])]:
        shutil.copytree(root / "snapshot", root / label); shutil.copytree(root / "old", root / f"old-{label}")
        path = sorted((root / label / "increments").glob("*/*"))[index]; path.write_bytes(damage(path.read_bytes()))
        start = time.time(); result = devnet.run_command("backup", "--network", "old/network.toml", "--to", f"old-{label}", "--from", label)
        report = verify_backup(devnet, f"old-{label}")
        log_step(f"{label}: {result.exit_status} {time.time() - start:.1f} s verify={report.exit_status} {get_heights(report.reply)} before={get_heights(verify_backup(devnet, 'snapshot', '--increment', int(path.name) - 1).reply)}")
    restore_nodes(devnet, "snapshot"); log_step("nodes restored")
    log_step(f"recovery: {recover_network(devnet).reply.get('is_complete')}")
    start_gateways(devnet)
    for name, wallet in wallets.items():
        shutil.rmtree(root / name); devnet.require_wallet(name, "restore", "--network", devnet.network_file, stdin=wallet["mnemonic"])
    balances = read_balances(); log_step(f"settled={len(settled)} expected={expected} balances={balances}")
    log_step(str(devnet.run_wallet("a", "send", "--to", wallets["b"]["address"], "--amount", 3, "--id", "after").reply))
    time.sleep(12); report = verify_backup(devnet)
    log_step(f"backup running={backup.poll() is None} verify={report.exit_status} {report.reply}"[:1500]); print((root / "backup.log").read_text()[-700:])
    log_step(f"audit={devnet.inspect_network('audit').exit_status}")
    return balances == expected
run_scenario(run_test)
