"""`reserve issue` pays a tranche to an empty float whose `move` awaits its fee.

Control (CONTROL=1): the float keeps 1000.00, so its move ends, and `issue` refuses.
"""

import os
import sys

sys.dont_write_bytecode = True
from harness import Devnet, log_step, require_condition, run_scenario
from restore_steps import spawn_command, start_devnet


def run_test(devnet: Devnet) -> bool:
    start_devnet(devnet, 1)
    for _ in range(3):
        for officer in (1, 2, 3):
            devnet.require_command("reserve", "--dir", f"officer-{officer}", "keygen", "--officer", officer, "--officers", 3, "--threshold", 2, "--exchange", "drive")
    devnet.require_command("reserve", "--dir", "books", "open", "--network", devnet.network_file, "--shard", 0, "--key", "drive/reserve.public")
    old = devnet.create_wallet("float", 0)
    devnet.fund_address(old["address"], "11000")
    devnet.require_command("reserve", "--dir", "books", "redeem", "--float", "float", "--id", "opening", "--amount", 10000)
    address = devnet.require_wallet("float", "address", "--clear")["address"]
    devnet.require_wallet("thief", "restore", "--network", devnet.network_file, "--shard", 0, stdin=old["mnemonic"])
    loot = devnet.create_wallet("loot", 0)["address"]
    if "CONTROL" not in os.environ:
        devnet.require_wallet("thief", "send", "--to", loot, "--all")
    result = devnet.run_wallet("float", "move", "--to-dir", "new-float", stdin=devnet.create_wallet("new-float", 0)["mnemonic"])
    log_step(f"move: exit_status={result.exit_status} {str(result.reply)[:600]}")
    log_step(f"address --clear: {devnet.run_wallet('float', 'address', '--clear').reply}")
    terms = ["--number", 1, "--amount", 2000]
    for officer in (1, 2):
        spawn_command(devnet, "sign.log", "reserve", "--dir", f"officer-{officer}", "sign", "--network", devnet.network_file, "--exchange", f"drive-{officer}", *terms, "--to", address, "--yes")
    result = devnet.run_command("reserve", "--dir", "books", "issue", "--float", "float", *terms, "--exchange", "drive-1", "--exchange", "drive-2")
    log_step(f"issue: exit_status={result.exit_status} error={result.reply.get('error')}")
    status = devnet.require_command("reserve", "--dir", "books", "status")
    log_step(f"reserve={status['reserve']} next_number={status['next_number']} thief={devnet.require_wallet('thief', 'balance')}")
    return status["next_number"] == 1


run_scenario(run_test)
