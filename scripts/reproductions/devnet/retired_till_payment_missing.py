"""A payment to a till that was retired over 8 days ago is missing from the shop's balance, without
a warning.
"""

from harness import Check, Devnet, run_test, sleep_epochs
from retired_till import pay_retired_till


def check_balance(devnet: Devnet) -> list[Check]:
    shop, _ = pay_retired_till(devnet)
    sleep_epochs(3)
    reply = shop.run("balance")
    is_reported = float(reply.body["private"]) > 2000 or "rescan" in reply.stderr
    shop.require("till", "rescan")
    return [
        Check(
            "balance over 2000 after `till rescan`", True, float(shop.get_balance()) > 2000, True
        ),
        Check("`balance` includes the late payment or advises a rescan", True, is_reported),
    ]


run_test(check_balance)
