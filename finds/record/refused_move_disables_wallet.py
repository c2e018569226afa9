"""W17, W100: a `move` that is refused with `chain_behind` moves nothing, but its directory then refuses everything with `wallet_moved`.

The control is a second copy of the wallet, which has not tried the move. With a clear balance, that copy is refused too.
"""

import time

from support import *


def check_refused_move(devnet: Devnet) -> bool:
    start_devnet(devnet, "--gateways", 4)
    payee, is_fixed = devnet.create_wallet("payee", 0)["address"], True
    for name, options in ("scan", []), ("light", ["--light"]):
        wallet = devnet.create_wallet(name, 0, *options)
        devnet.fund_address(wallet["address"], "100")
        restore_wallet(devnet, f"{name}-copy", wallet["mnemonic"])
        devnet.require_wallet(name, "request", "--id", "order-1", "--amount", "2")
    wallet = devnet.create_wallet("clear", 0)
    devnet.fund_address(wallet["address"], "100")
    devnet.require_wallet("clear", "unshield", "--amount", "5")
    devnet.stop_processes(list_nodes("shard-1"))
    time.sleep(6 * EPOCH_SECONDS)
    for name in "scan", "light":
        move = devnet.run_wallet(name, "move", "--to-shard", 1)
        log_step(f"{name} move: {move.reply}")
        require_condition(move.exit_status == 1, "the move was not refused")
        history = devnet.require_wallet(name, "history")["payments"]
        require_condition([entry["direction"] for entry in history] == ["incoming"], f"the move has stored a transaction: {history}")
        for arguments in ["send", "--to", payee, "--amount", "1", "--id", "bread"], ["request", "--id", "order-2", "--amount", "3"]:
            result = devnet.run_wallet(name, *arguments)
            log_step(f"{name} {arguments[0]}: {result.reply.get('error_code')}: {result.reply.get('error')}")
            is_fixed &= result.reply.get("error_code") != "wallet_moved"
            devnet.require_wallet(f"{name}-copy", *arguments)
        log_step(f"the copy pays and issues; the new wallet has private={devnet.run_wallet(f'{name}-shard-1', 'balance').reply.get('private')}")
    move = devnet.run_wallet("clear", "move", "--to-shard", 1)
    restore_wallet(devnet, "clear-copy", wallet["mnemonic"])
    result = devnet.run_wallet("clear-copy", "send", "--to", payee, "--amount", "1")
    log_step(f"with a clear balance: move gives {move.reply.get('error_code')}, and send on a new restore {result.reply.get('error_code')}")
    return is_fixed and result.exit_status == 0


run_scenario(check_refused_move)
