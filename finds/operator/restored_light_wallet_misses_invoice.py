"""After a restore has undone a light shop's sales, the restored shop misses a settled payment to an earlier invoice.

The shop issues 40 invoices within the undone period, of which some are paid, so none is `linkable`. After the restore,
both sides follow docs/recovery.md, and the customer repeats the payment of the last invoice. Control: the third invoice.
"""

import time

from restore_steps import restore_network, start_backup, start_devnet, stop_command  # isort: skip
from harness import Devnet, log_step, require_condition, run_scenario


def run_sales(devnet: Devnet) -> bool:
    start_devnet(devnet, shard_count=1, gateway_count=4)
    network = ["--network", devnet.network_file]
    backup = start_backup(devnet)
    wallets = {"shop": devnet.create_wallet("shop", 0, "--light"), "customer": devnet.create_wallet("customer", 0)}
    devnet.fund_address(wallets["customer"]["address"], "100")
    time.sleep(10)
    stop_command(backup)
    invoices = []
    for index in range(40):
        invoices.append(devnet.require_wallet("shop", "request", "--id", f"order-{index}", "--amount", index + 1, "--expires-in", 7200))
        if index in (2, 20, 39):
            devnet.require_wallet("customer", "send", "--to", invoices[-1]["uri"])
            devnet.require_wallet("shop", "sync")
    require_condition(not any(invoice["linkable"] for invoice in invoices), "an invoice is linkable")
    restore_network(devnet)
    for name, wallet in wallets.items():
        devnet.require_wallet(f"new-{name}", "restore", *network, stdin=wallet["mnemonic"])

    def repeat_payment(index: int) -> str:
        status = devnet.require_wallet("new-customer", "send", "--to", invoices[index]["uri"])["status"]
        balance = devnet.require_wallet("new-shop", "balance")
        log_step(f"order-{index}: status={status}; the shop has private={balance['private']} stale={balance['stale']}")
        return balance["private"]

    require_condition(repeat_payment(2) == "3.00", "the control has failed")
    is_found = repeat_payment(39) == "43.00"
    if not is_found:
        log_step(f"a further restore has {devnet.require_wallet('second-shop', 'restore', *network, stdin=wallets['shop']['mnemonic'])['private']}")
        result = devnet.run_wallet("new-shop", "request", "--id", "order-39", "--amount", 40)
        log_step(f"issuing order-39 again gives { {key: result.reply.get(key) for key in ['status', 'error_code']} }")
        if result.exit_status == 0:
            log_step(f"paying that invoice gives {devnet.run_wallet('new-customer', 'send', '--to', result.reply['uri']).reply}")
        log_step(f"recover gives {devnet.run_wallet('new-shop', 'recover', '--from', time.strftime('%F', time.gmtime())).reply}")
    return is_found


run_scenario(run_sales)
