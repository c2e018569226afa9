"""Shared setup: a shop is paid at the address of a till that it retired 9 days earlier."""

from harness import Devnet, Wallet, require_success, run_command, sleep_epochs

RETIREMENT_AGE_SECONDS = 9 * 86_400


def pay_retired_till(devnet: Devnet) -> tuple[Wallet, Wallet]:
    """Starts `devnet`, and returns the shop and the customer after a late payment of 2000.00."""
    devnet.enable_clock_offsets()
    devnet.set_clock_offset("default", -RETIREMENT_AGE_SECONDS)
    devnet.start_processes("--gateways", 2)
    shop, customer = (
        devnet.create_wallet("shop", 1, "100"),
        devnet.create_wallet("customer", 0, "5000"),
    )
    key = shop.require("till", "add", "front")["till_key"]
    till = Wallet(devnet, "till")
    till.require("import-till-key", "--network", devnet.network_file, stdin=key)
    invoice = till.require("request", "--id", "order-1", "--amount", "5")["uri"]
    customer.require("send", "--to", invoice, "--id", "order-1")
    disclosure = customer.require("disclose", "--id", "order-1")["disclosure"]
    shop.require("till", "retire", "front")
    address = require_success(
        run_command("verify-disclosure", "--network", devnet.network_file, disclosure)
    )["to"]
    devnet.reboot_with_correct_clocks()
    sleep_epochs(3)
    customer.require("send", "--to", address, "--amount", "2000")
    return shop, customer
