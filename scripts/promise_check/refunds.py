"""Two copies of a shop refund its sales at once, with refunds that together exceed the sale."""

from dataclasses import dataclass, field
from unittest.mock import patch

from .checks import compare_values
from .clients import Payment, Wallet, draw_payment
from .devnet import map_concurrently
from .recorder import Call, Cases, Falsification, Json, Recorder, format_amount, parse_amount
from .workload import Workload

EXCESS_CODE = "refund_exceeds_sale"


@dataclass(eq=False)
class Refund:
    """`memo` is unique, and is also the id."""

    sale: Payment
    receipt: str
    amount: int
    memo: str
    calls: list[Call] = field(default_factory=list)

    def run_once(self, device: Wallet, kill_prefix: str | None = None) -> Call:
        call = device.run_action(
            *("refund", "--receipt", self.receipt, "--amount", format_amount(self.amount)),
            *("--id", self.memo, "--memo", self.memo, "--allow-delay"),
            *device.format_timeout(),
            kill_prefix=kill_prefix,
        )
        self.calls.append(call)
        return call


class RefundWorkload(Workload):
    name = "refunds"

    def __init__(self, recorder: Recorder, seed: int) -> None:
        super().__init__(recorder, seed)
        self.shop = self.add_wallet("shop", 0, is_funded=True)
        self.customers = [
            self.add_wallet("light", 1, is_funded=True, is_light=True),
            self.add_wallet("scan", 1, is_funded=True),
        ]
        self.refunds: list[Refund] = []
        # The replies of `sales` and `statement` on each device of the shop and on a restored one.
        self.sales_replies: list[Json] = []
        self.statements: list[Json] = []
        self.restored_entries: dict[Wallet, list[Json]] = {}

    def prepare_clients(self) -> None:
        self.shop.copies.append(self.shop.restore_copy("copy"))

    def run_round(self, round_index: int) -> None:
        """Refunds the previous sale after the next, so that faults also fall between the two."""
        sale = draw_payment(self.generator, self.customers[round_index % 2], self.shop)
        sale.amount = self.draw_amount()
        invoice = self.shop.run_action(
            "request", "--id", sale.id, "--amount", format_amount(sale.amount), "--memo", sale.memo
        )
        earlier_sales = self.payments[-1:]
        if invoice.exit_status == 0:
            sale.destination = invoice.reply["uri"]
            self.payments.append(sale)
            sale.send_once()
        for earlier_sale in earlier_sales:
            self._race_refunds(earlier_sale)

    def _race_refunds(self, sale: Payment) -> None:
        reply = sale.attempts[0].call.reply
        if reply.get("status") != "settled" or any(row.sale is sale for row in self.refunds):
            return
        # The sale covers the small refund and one of the two large ones.
        small, *large = [
            Refund(sale, reply["receipt"], sale.amount * percent // 100, f"{sale.memo}-{percent}")
            for percent in (20, 55, 60)
        ]
        self.refunds += [small, *large]
        devices = self.shop.list_devices()
        small.run_once(devices[0], self.generator.choice(["Proving", "Submitted", "Saved"]))
        map_concurrently(small.run_once, devices)
        map_concurrently(lambda index: large[index].run_once(devices[index]), range(2))

    def complete_rounds(self) -> None:
        def complete_refund(refund: Refund) -> None:
            self.repeat_until(
                lambda: refund.run_once(self.shop.copies[0]),
                lambda call: call.exit_status == 0 or call.reply.get("error_code") == EXCESS_CODE,
            )

        map_concurrently(complete_refund, self.refunds)
        for device in [*self.shop.list_devices(), self.shop.restore_copy("restored")]:
            self.sales_replies.append(device.run_action("sales").require_reply())
            self.statements.append(device.run_action("statement").require_reply())
        self.recorder.sleep_epochs(3)
        for customer in self.customers:
            history = customer.restore_copy("restored").fetch_history()
            self.restored_entries[customer] = history.require_reply()["payments"]

    def _list_receipts(self, refund: Refund, entries: list[Json] | None = None) -> list[Json]:
        entries = self.snapshots[refund.sale.payer].entries if entries is None else entries
        return [
            row for row in entries if (row["direction"], row["memo"]) == ("incoming", refund.memo)
        ]

    def check_record(self) -> Cases:
        """A refund arrives once if it was ever reported, and those of a sale never exceed it."""
        returned_amounts: dict[str, int] = {}
        for refund in self.refunds:
            is_reported = any(call.reply.get("status") == "settled" for call in refund.calls)
            expected = [(refund.amount, refund.receipt)] * is_reported
            for entries in (None, self.restored_entries[refund.sale.payer]):
                receipts = self._list_receipts(refund, entries)
                actual = [(parse_amount(row["amount"]), row["return_of"]) for row in receipts]
                yield compare_values(f"receipts of {refund.memo}", actual, expected)
            if not is_reported:
                error_code = refund.calls[-1].reply.get("error_code")
                yield compare_values(f"error_code of {refund.memo}", error_code, EXCESS_CODE)
            returned_amounts.setdefault(refund.receipt, 0)
            returned_amounts[refund.receipt] += refund.amount * len(self._list_receipts(refund))
        for receipt, sale in {row.receipt: row.sale for row in self.refunds}.items():
            returned_amount = returned_amounts[receipt]
            is_within_sale = sale.amount // 2 < returned_amount <= sale.amount
            yield None if is_within_sale else f"{receipt}: {returned_amount=} of {sale.amount}"
            for reply in self.sales_replies:
                actual_sales = [
                    (parse_amount(row["amount"]), parse_amount(row["returned"]))
                    for row in reply["sales"]
                    if row["receipt"] == receipt
                ]
                yield compare_values(receipt, actual_sales, [(sale.amount, returned_amount)])
        for statement in self.statements:
            actual_totals = (statement["closing_balance"], statement["totals"]["returned"])
            balance_text = self.snapshots[self.shop].balance["private"]
            expected_totals = (balance_text, format_amount(sum(returned_amounts.values())))
            yield compare_values("closing balance and returned", actual_totals, expected_totals)
        yield None if self.refunds else "no sale was refunded"

    def list_falsifications(self) -> list[Falsification]:
        refund = self.refunds[0]
        snapshot = self.snapshots[refund.sale.payer]
        return [
            patch.object(snapshot, "entries", snapshot.entries + self._list_receipts(refund)),
            patch.dict(self._list_receipts(refund)[0], return_of=None),
            patch.object(refund.sale, "amount", refund.sale.amount // 2),
            patch.dict(self.statements[-1], closing_balance="0.00"),
        ]
