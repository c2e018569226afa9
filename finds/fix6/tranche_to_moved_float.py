"""`reserve issue` pays a tranche to a float that has moved, whose mnemonic a thief may hold.

The float's directory has made the move itself, and refuses `address --clear` with `wallet_moved`.
Control: the same command before the move shields the tranche.
"""

import sys

sys.dont_write_bytecode = True
from harness import Devnet, Result, log_step, require_condition, run_scenario
from restore_steps import spawn_command, start_devnet, stop_command


def issue_tranche(devnet: Devnet, number: int, address: str) -> Result:
    terms = ["--number", number, "--amount", 2000]
    signers = [
        spawn_command(devnet, "sign.log", "reserve", "--dir", f"officer-{officer}", "sign", "--network", devnet.network_file,
                      "--exchange", f"drive-{officer}", *terms, "--to", address, "--yes")
        for officer in (1, 2)
    ]
    result = devnet.run_command("reserve", "--dir", "books", "issue", "--float", "float", *terms, "--exchange", "drive-1", "--exchange", "drive-2")
    for signer in signers:
        stop_command(signer)
    log_step(f"issue number={number}: exit_status={result.exit_status} error={result.reply.get('error')}")
    return result


def run_test(devnet: Devnet) -> bool:
    start_devnet(devnet, 1)
    for _ in range(3):
        for officer in (1, 2, 3):
            devnet.require_command("reserve", "--dir", f"officer-{officer}", "keygen", "--officer", officer, "--officers", 3, "--threshold", 2, "--exchange", "drive")
    devnet.require_command("reserve", "--dir", "books", "open", "--network", devnet.network_file, "--shard", 0, "--key", "drive/reserve.public")
    devnet.create_wallet("float", 0)
    devnet.fund_address(devnet.require_wallet("float", "address")["address"], "11000")
    devnet.require_command("reserve", "--dir", "books", "redeem", "--float", "float", "--id", "opening", "--amount", 10000)
    address = devnet.require_wallet("float", "address", "--clear")["address"]
    require_condition(issue_tranche(devnet, 1, address).exit_status == 0, "the control has failed")

    devnet.require_wallet("float", "move", "--to-dir", "new-float", stdin=devnet.create_wallet("new-float", 0)["mnemonic"])
    require_condition(devnet.run_wallet("float", "address", "--clear").reply.get("error_code") == "wallet_moved", "the float has not moved")
    issue_tranche(devnet, 2, address)
    issue_tranche(devnet, 2, address)
    status = devnet.require_command("reserve", "--dir", "books", "status")
    log_step(f"reserve={status['reserve']} next_number={status['next_number']}; the old float has clear={devnet.require_wallet('float', 'balance')['clear']}")
    return status["next_number"] == 2


run_scenario(run_test)
