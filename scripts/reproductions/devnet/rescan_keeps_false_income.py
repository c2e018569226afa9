"""A restored shop lists its own change as income, and `till rescan` does not remove that entry."""

from harness import Check, Devnet, Wallet, require_success, run_test
from retired_till import pay_retired_till


def list_income(wallet: Wallet) -> list[str]:
    return sorted(entry["amount"] for entry in wallet.list_history("incoming"))


def test_restored_history(devnet: Devnet) -> list[Check]:
    shop, customer = pay_retired_till(devnet)
    require_success(shop.run("till", "rescan"))

    control = shop.restore_copy("control")
    require_success(control.run("till", "rescan"))
    require_success(shop.run("send", "--to", customer.address, "--amount", "1500", "--id", "bill"))
    restored = shop.restore_copy("restored")
    print("payment --id bill, before the rescan:", restored.run("payment", "--id", "bill").body)
    require_success(restored.run("till", "rescan"))
    return [
        Check(
            "income of a copy that rescanned before the payment",
            list_income(shop),
            list_income(control),
            True,
        ),
        Check(
            "income of a copy that was restored and rescanned after it",
            list_income(shop),
            list_income(restored),
        ),
    ]


run_test(test_restored_history)
