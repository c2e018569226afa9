"""A member pays each invoice in the web wallet and also on the command line."""

from pathlib import Path
from unittest.mock import patch

from .checks import compare_values
from .clients import Payment, draw_payment
from .devnet import map_concurrently
from .recorder import (
    Call,
    Cases,
    Falsification,
    Json,
    Recorder,
    ScenarioError,
    format_amount,
    parse_amount,
)
from .workload import Workload

BROWSER_SCRIPT = Path(__file__).with_name("browser.mjs")
# The actions of one step run at once. `send` is the command line, and the others are the browser.
ROUND_STEPS = [[["pay"], ["send"]], [["interrupt"], ["pay", "send"]], [["interrupt"], ["pay"]]]


class WebWorkload(Workload):
    name = "web"

    def __init__(self, recorder: Recorder, seed: int) -> None:
        super().__init__(recorder, seed)
        self.member = self.add_wallet("member", 0, is_funded=True, is_light=True)
        self.shop = self.add_wallet("shop", 1, is_funded=False)
        self.url = ""
        self.payment_calls: list[tuple[Payment, Call]] = []
        # The home screens of the browser that has paid, and of a restored one.
        self.screens: list[Json] = []

    def _run_browser(self, profile: str, *arguments: str) -> Call:
        stdin_text = self.member.mnemonic if arguments == ("restore",) else ""
        return self.recorder.run_command(
            [profile, self.url, *arguments], stdin_text, executable=BROWSER_SCRIPT
        )

    def prepare_clients(self) -> None:
        up_call = next(
            call for call in self.recorder.calls if call.arguments[:2] == ["devnet", "up"]
        )
        self.url = up_call.reply.get("web_wallet_url") or ""
        if not self.url:
            raise ScenarioError("the devnet serves no web wallet; run scripts/build-web")
        self._run_browser("phone", "restore").require_reply()

    def _pay_invoice(self, sale: Payment, action: str) -> Call:
        if action == "send":
            arguments = ["send", "--to", sale.destination, *self.member.format_timeout()]
            call = self.member.run_action(*arguments)
        else:
            call = self._run_browser("phone", action, sale.destination)
        self.payment_calls.append((sale, call))
        return call

    def run_round(self, round_index: int) -> None:
        sale = draw_payment(self.generator, self.member, self.shop)
        sale.amount = self.draw_amount()
        invoice = self.shop.run_action(
            "request", "--id", sale.id, "--amount", format_amount(sale.amount), "--memo", sale.memo
        )
        if invoice.exit_status != 0:
            return
        sale.destination = invoice.reply["uri"]
        self.payments.append(sale)
        for actions in ROUND_STEPS[round_index % len(ROUND_STEPS)]:
            map_concurrently(lambda action: self._pay_invoice(sale, action), actions)

    def complete_rounds(self) -> None:
        def complete_sale(sale: Payment) -> None:
            self.repeat_until(
                lambda: self._pay_invoice(sale, "send"),
                lambda call: (
                    call.exit_status == 0 or call.reply.get("error_code") == "invoice_already_paid"
                ),
            )

        self._run_browser("phone", "read").require_reply()
        for sale in self.payments:
            complete_sale(sale)
        for profile, action in [("phone", "read"), ("new-phone", "restore")]:
            self.screens.append(self._run_browser(profile, action).require_reply())

    def _list_receipts(self, sale: Payment) -> list[Json]:
        return sale.select_entries(self.snapshots[self.shop].entries, "incoming")

    def check_record(self) -> Cases:
        """Each invoice is paid once, "Settled" follows its receipt, and all devices agree."""
        for sale in self.payments:
            amounts = [parse_amount(row["amount"]) for row in self._list_receipts(sale)]
            yield compare_values(f"receipts of {sale.id}", amounts, [sale.amount])
            for screen in self.screens:
                rows = [row for row in screen["history"] if sale.memo in row and "Settled" in row]
                yield compare_values(f"settled rows of {sale.id}", len(rows), 1)
        settlements = [row for row in self.payment_calls if row[1].reply.get("screen") == "Settled"]
        for sale, call in settlements:
            times = [int(row["timestamp_ms"]) / 1000 for row in self._list_receipts(sale)]
            is_true = any(receipt_time <= call.end_time for receipt_time in times)
            yield None if is_true else f"{sale.id} was shown as settled before {times=}"
        yield None if settlements else "the browser settled no payment"
        for screen in self.screens:
            balance_text = self.snapshots[self.member].balance["private"]
            yield compare_values("balance", screen["balance"].replace(",", ""), balance_text)

    def list_falsifications(self) -> list[Falsification]:
        snapshot = self.snapshots[self.shop]
        call = next(call for _, call in self.payment_calls if call.reply.get("screen") == "Settled")
        return [
            patch.object(snapshot, "entries", snapshot.entries * 2),
            patch.object(call, "end_time", 0.0),
            patch.dict(self.screens[0], balance="0.01"),
            patch.dict(self.screens[1], history=[]),
        ]
