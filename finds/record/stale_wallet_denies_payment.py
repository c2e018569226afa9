"""W16, L9: through a gateway that is behind, a copy denies a settled payment and its funds, without `stale` in the result.

The control repeats each command through a current gateway.
"""

import time

from support import *


def check_stale_answers(devnet: Devnet) -> bool:
    start_devnet(devnet, "--shards", 1, "--gateways", 5)
    payee, is_fixed = devnet.create_wallet("payee", 0)["address"], True
    wallets = {name: devnet.create_wallet(name, 0, *["--light"] * (name == "light")) for name in ("scan", "light")}
    for name, wallet in wallets.items():
        restore_wallet(devnet, f"{name}-copy", wallet["mnemonic"])
    time.sleep(3 * EPOCH_SECONDS)
    disconnect_gateway(devnet, "gateway-0")
    send = ["send", "--to", payee, "--amount", "10", "--id", "rent"]
    for name, wallet in wallets.items():
        devnet.fund_address(wallet["address"], "100")
        require_condition(devnet.require_wallet(name, *send)["status"] == "settled", "the payment is not settled")
    cases = [("scan", ["disclose", "--id", "rent"]), ("scan", [*send, "--dry-run"]), ("scan", [*send, "--allow-delay"]), ("light", send)]
    behind_url = get_gateway_url(devnet, "gateway-0")
    for (name, arguments), result in zip(cases, run_in_parallel(lambda case: devnet.run_wallet(f"{case[0]}-copy", *case[1], "--gateway", behind_url), cases)):
        log_step(f"{name} {arguments[0]} {arguments[-1]}: {result.reply}")
        is_fixed &= result.reply.get("error_code") not in ("unknown_payment", "insufficient_private_funds")
    for name, arguments in cases:
        devnet.require_wallet(f"{name}-copy", *arguments)
    log_step("control: every command succeeds with all gateways")
    return is_fixed


run_scenario(check_stale_answers)
