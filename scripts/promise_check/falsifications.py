"""Changes of a finished record, which show that each check can fail."""

from collections.abc import Callable
from typing import Any
from unittest.mock import patch

from .clients import Payment
from .faults import FaultScenario
from .recorder import Falsification, Json


def find_settled_payment(scenario: FaultScenario) -> Payment:
    return next(
        payment
        for payment in scenario.payments
        if payment.payer is scenario.probe
        and payment.attempts[0].call.reply.get("status") == "settled"
    )


def replace_receipts(scenario: FaultScenario, payment: Payment, count: int) -> Falsification:
    """Gives the payee `count` receipts of `payment`."""
    snapshot = scenario.snapshots[payment.payee.name]
    template = next(row for row in snapshot.entries if row["direction"] == "incoming")
    receipts = payment.select_entries(snapshot.entries, "incoming")
    receipt: Json = receipts[0] if receipts else template | {"memo": payment.memo}
    entries = [row for row in snapshot.entries if row not in receipts] + [receipt] * count
    return patch.object(snapshot, "entries", entries)


def falsify_invoice(scenario: FaultScenario) -> Falsification:
    lookups = (call for sale in scenario.checkout.sales for call in sale.lookups)
    reply = next(call.reply for call in lookups if call.reply.get("outcome") == "paid")
    return patch.dict(reply, outcome="unpaid")


def falsify_settlement_times(scenario: FaultScenario) -> Falsification:
    """Shortens the epoch, so that the same times are more epochs."""
    return patch.object(scenario.recorder, "epoch_seconds", scenario.recorder.epoch_seconds / 100)


def clear_list(owner: Any, attribute: str) -> Falsification:
    return patch.object(owner, attribute, [])


FALSIFICATIONS: dict[str, Callable[[FaultScenario], Falsification]] = {
    "saved_is_never_lost": lambda scenario: clear_list(
        scenario.restored_snapshots[0][1], "entries"
    ),
    "conservation": lambda scenario: patch.dict(scenario.snapshots["shop"].balance, private="0.01"),
    "exactly_once": lambda scenario: replace_receipts(scenario, find_settled_payment(scenario), 2),
    "mint_or_refund": lambda scenario: replace_receipts(scenario, scenario.disclosures[-1][0], 2),
    "unpaid_wages": lambda scenario: patch.dict(
        scenario.refund_snapshots[0].balance, unpaid_wages=[]
    ),
    "settlement_time": falsify_settlement_times,
    "own_view": lambda scenario: patch.dict(scenario.probe.history_calls[-1].reply, payments=[]),
    "restore": lambda scenario: clear_list(scenario.restored_snapshots[-1][1], "entries"),
    "audit": lambda scenario: patch.dict(scenario.audits[-1].reply, supply="0.01"),
    "exit_status": lambda scenario: patch.object(scenario.audits[0], "exit_status", 101),
    "payment_outcomes": lambda scenario: replace_receipts(
        scenario, find_settled_payment(scenario), 0
    ),
    "payroll_outcomes": lambda scenario: replace_receipts(scenario, scenario.marked_wages[0], 1),
    "invoice_outcomes": falsify_invoice,
    "cancellations": lambda scenario: replace_receipts(scenario, scenario.cancelled_payments[0], 1),
    "background_load": lambda scenario: patch.dict(
        scenario.load_calls[0].reply, violations=["double_spend: falsified"] * 100
    ),
    "crashes": lambda scenario: patch.object(scenario.devnet, "crashed_names", {"root-0"}),
}


def list_falsifications(scenario: FaultScenario, check_name: str) -> list[Falsification]:
    if check_name == "privacy":
        # It already requires that its search finds a public amount.
        return []
    for workload in scenario.workloads:
        if workload.name == check_name:
            return workload.list_falsifications()
    if check_name in scenario.expectations:
        return scenario.expectations[check_name].list_falsifications()
    return [FALSIFICATIONS[check_name](scenario)]
