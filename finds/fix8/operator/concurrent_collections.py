"""Prints the results of two concurrent collections, with and without fees that arrive meanwhile."""
import os, threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from harness import *
def run_test(devnet):
    devnet.directory = Path(os.environ["SHARDNOTE_DEVNET"]); devnet.network_file = devnet.directory / "network.toml"
    payee, member = (devnet.create_wallet(name, 0)["address"] for name in ("float", "member"))
    devnet.fund_address(member, "50")
    def pay_fee(*_): devnet.require_wallet("member", "send", "--to", payee, "--amount", 1, "--id", f"p{time.time_ns()}", "--wait", "saved")
    def collect_fees(directory):
        result = devnet.run_command("reserve", "--dir", directory, "collect-fees", "--network", devnet.network_file, "--mnemonics", devnet.directory / "treasury/mnemonic", "--to", payee)
        log_step(f"{directory}: {result.exit_status} {result.reply['shards'][0]}")
    for release in ("/work/test/fix8/bin", "/work/rel/last"):
        for has_load, delay in ((False, 1), (False, 2.5), (True, 0.7), (True, 1.5), (True, 3)):
            devnet.executable = get_executable()
            for _ in range(3): pay_fee()
            log_step(f"{release} has_load={has_load} delay={delay}")
            is_stopped = threading.Event()
            def run_load():
                while has_load and not is_stopped.is_set(): pay_fee()
            thread = threading.Thread(target=run_load); thread.start()
            collector = Devnet(devnet.root_directory); collector.executable = Path(release) / "shardnote"
            def collect_fees(index):
                time.sleep(delay * (index - 1))
                result = collector.run_command("reserve", "--dir", f"{Path(release).name}-{index}", "collect-fees", "--network", devnet.network_file, "--mnemonics", devnet.directory / "treasury/mnemonic", "--to", payee)
                log_step(f"  {result.exit_status} {result.reply['shards'][0]}")
            with ThreadPoolExecutor(2) as executor: list(executor.map(collect_fees, [1, 2]))
            is_stopped.set(); thread.join()
    devnet.directory = devnet.root_directory
    return True
run_scenario(run_test)
