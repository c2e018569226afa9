"""W3, W101: after `move`, the new wallet says that the old one has paid an id and an invoice whose payment has failed.

A phone loses its connection during a payment, which stays pending. Another device pays something else, so that payment can never be saved.
The phone then moves. The control runs `sync` on the phone before the move.
"""

from support import *


def check_inheritance(devnet: Devnet) -> bool:
    start_devnet(devnet, "--shards", 1)
    shop_address, behind_url = devnet.create_wallet("shop", 0)["address"], get_gateway_url(devnet, "gateway-0")
    cases = [(f"{kind}-{role}", ["--light"] * (kind == "light")) for kind in ("scan", "light") for role in ("trigger", "control")]
    invoices = {}
    for name, options in cases:
        wallet = devnet.create_wallet(name, 0, *options)
        devnet.fund_address(wallet["address"], "100")
        restore_wallet(devnet, f"{name}-copy", wallet["mnemonic"])
        devnet.require_wallet(name, "sync")
        invoices[name] = devnet.require_wallet("shop", "request", "--id", name, "--amount", "7")["uri"]
    disconnect_gateway(devnet, "gateway-0")

    def run_case(case: tuple[str, list[str]]) -> bool:
        name, options = case
        send = ["send", "--to", invoices[name], "--id", "bill"]
        reply = devnet.run_wallet(name, *send, "--allow-delay", "--timeout", 3, "--gateway", behind_url).reply
        require_condition(reply.get("status") == "pending", f"{name}: the payment is not pending: {reply}")
        devnet.require_wallet(f"{name}-copy", "send", "--to", shop_address, "--amount", "1", "--id", "coffee")
        if name.endswith("control"):
            devnet.require_wallet(name, "sync")
        mnemonic = devnet.create_wallet(f"{name}-new", 0, *options)["mnemonic"]
        devnet.require_wallet(name, "move", "--to-dir", f"{name}-new", stdin=mnemonic)
        statuses = [entry["status"] for entry in devnet.require_wallet(name, "history")["payments"] if entry["id"] == "bill"]
        require_condition(statuses == ["failed"], f"{name}: the old history has statuses={statuses}")
        result = devnet.run_wallet(f"{name}-new", *send)
        log_step(f"{name}: the old wallet has failed; the new wallet gives {result.reply.get('error') or result.reply['status']}")
        if result.exit_status:
            restore_wallet(devnet, f"{name}-restored", mnemonic)
            codes = [devnet.run_wallet(*arguments).reply.get("error_code") for arguments in
                     [(f"{name}-new", *send[:3], "--id", "other"), (f"{name}-restored", *send), (name, *send), (name, "payment", "--id", "bill")]]
            received = devnet.require_wallet("shop", "requests", "--id", name)["requests"][0]["received"]
            log_step(f"{name}: another id, a restore, the old wallet and its lookup give {codes}; the shop has received {received}")
        require_condition(result.exit_status == 0 or name.endswith("trigger"), "the control has failed")
        return result.exit_status == 0

    return all(run_in_parallel(run_case, cases))


run_scenario(check_inheritance)
