"""`backup --from` drops intact blocks of surviving disks if a shard was added after the backup's last increment.

With a gateway's disk it says that the blocks are damaged, and that it has kept all others. Its restore points stay
before the growth on every chain. With a disk of the added shard's node it reads no directory at all.
Control: the same commands with the current network file.
"""

import shutil
import signal
import sys
import time

sys.dont_write_bytecode = True
from harness import Devnet, log_step, require_condition, run_scenario
from restore_steps import EPOCH_MS, get_heights, list_names, start_devnet, verify_backup


def run_test(devnet: Devnet) -> bool:
    start_devnet(devnet, 1)
    devnet.require_command("backup", "--network", devnet.network_file, "--to", "backup")
    devnet.require_command("devnet", "grow", "--dir", devnet.directory, "--shards", 2)
    devnet.fund_address(devnet.create_wallet("payee", 0)["address"], "100")
    payment_height = devnet.require_wallet("payee", "history")["payments"][0]["height"]
    time.sleep(5 * EPOCH_MS / 1000)
    devnet.stop_processes(sum(list_names(devnet), []), signal.SIGKILL)

    def keeps_payment(directory: str, network_file: object, names: list[str]) -> bool:
        shutil.copytree(devnet.root_directory / "backup", devnet.root_directory / directory)
        sources = [argument for name in names for argument in ("--from", devnet.get_data_directory(name))]
        result = devnet.run_command("backup", "--network", network_file or f"{directory}/network.toml", "--to", directory, *sources)
        report = verify_backup(devnet, directory).reply
        log_step(f"{directory}: exit_status={result.exit_status} error={result.reply.get('error')}")
        log_step(f"{directory}: ok={report['ok']} restore_points={get_heights(report)} payment_height={payment_height}")
        return get_heights(report)["shard-0"] >= payment_height

    survivors = {"gateway": ["gateway-0"], "nodes": ["root-0", "zone-0-0", "shard-0-0", "shard-1-0"]}
    for label, names in survivors.items():
        require_condition(keeps_payment(f"control-{label}", devnet.network_file, names), "the control has lost the payment")
    return all([keeps_payment(label, None, names) for label, names in survivors.items()])


run_scenario(run_test)
