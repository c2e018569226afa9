"""After a restore has undone `till add`, the till takes payments that no copy of the shop ever finds.

The till `early` is added before the restore point (control), and the till `late` within the lost seconds. Shop and
tills answer `history_conflict` and are restored as docs/recovery.md says. Each till then sells once.
Passes if the till refuses to issue, or if the shop finds every sale that a till calls paid.
"""

import time

from restore_steps import restore_network, start_backup, start_devnet, stop_command  # isort: skip
from harness import Devnet, log_step, require_condition, run_scenario


def run_sales(devnet: Devnet) -> bool:
    start_devnet(devnet, shard_count=1, gateway_count=4)
    network = ["--network", devnet.network_file]
    backup = start_backup(devnet)
    shop, customer = devnet.create_wallet("shop", 0), devnet.create_wallet("customer", 0)
    for wallet in [shop, customer]:
        devnet.fund_address(wallet["address"], "100")
    keys = {"early": devnet.require_wallet("shop", "till", "add", "early")["till_key"]}
    time.sleep(10)
    stop_command(backup)
    keys["late"] = devnet.require_wallet("shop", "till", "add", "late")["till_key"]
    restore_network(devnet)
    require_condition(devnet.run_wallet("shop", "balance").reply.get("error_code") == "history_conflict", "the shop has no conflict")
    devnet.require_wallet("new-shop", "restore", *network, stdin=shop["mnemonic"])
    paid_tills = set()
    for name, key in keys.items():
        result = devnet.run_wallet(name, "import-till-key", *network, stdin=key)
        if result.exit_status == 0:
            result = devnet.run_wallet(name, "request", "--id", f"order-{name}", "--amount", "20")
        if result.exit_status != 0:
            log_step(f"till={name} refuses: {result.reply}")
            continue
        status = devnet.require_wallet("customer", "send", "--to", result.reply["uri"])["status"]
        request = devnet.require_wallet(name, "requests", "--id", f"order-{name}")["requests"][0]
        log_step(f"till={name}: the customer has status={status}, the till outcome={request['outcome']} final={request['final']}")
        if request["outcome"] == "paid":
            paid_tills.add(name)

    def list_sale_tills(directory: str) -> set[str]:
        tills = {sale["till"] for sale in devnet.require_wallet(directory, "sales")["sales"] if sale["till"]}
        log_step(f"{directory} has sales of tills={tills} and private={devnet.require_wallet(directory, 'balance')['private']}")
        return tills

    found_tills = list_sale_tills("new-shop")
    require_condition("early" in found_tills, "the control has failed")
    if found_tills != paid_tills:
        key = devnet.require_wallet("new-shop", "till", "add", "late")["till_key"]
        log_step(f"repeated `till add late`; is_same_key={key == keys['late']}")
        list_sale_tills("new-shop")
        devnet.require_wallet("second-shop", "restore", *network, stdin=shop["mnemonic"])
        list_sale_tills("second-shop")
    return found_tills == paid_tills


run_scenario(run_sales)
