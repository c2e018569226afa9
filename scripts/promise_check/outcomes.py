"""Compares every status and outcome that a wallet reported with what the payee holds."""

import math

from .checks import compare_values
from .clients import Payment
from .recorder import Cases
from .scenario import Scenario


def find_receipt_time(scenario: Scenario, payment: Payment) -> float:
    """Returns the Unix time of the block that paid the payee, or infinity."""
    entries = payment.select_entries(scenario.snapshots[payment.payee.name].entries, "incoming")
    return min((int(entry["timestamp_ms"]) / 1000 for entry in entries), default=math.inf)


def check_payment_outcomes(scenario: Scenario) -> Cases:
    """`settled` and `paid` follow the receipt. After `unpaid`, only a repetition pays."""
    for payment in scenario.payments:
        receipt_time = find_receipt_time(scenario, payment)
        sends = [attempt.call for attempt in payment.attempts]
        for call in sends + payment.lookups:
            outcome = call.reply.get("outcome", call.reply.get("error_code"))
            if outcome == "paid" or call.reply.get("status") == "settled":
                is_true = receipt_time <= call.end_time
            elif outcome not in ("unpaid", "unknown_payment"):
                continue
            elif payment.payer.copies:
                # A device cannot know a transaction that another one has not submitted yet.
                is_true = receipt_time > call.start_time
            else:
                is_true = receipt_time == math.inf or any(
                    call.end_time <= send.start_time <= receipt_time for send in sends
                )
            yield None if is_true else f"{payment.id}: receipt_time={receipt_time}, call={call}"


def check_payroll_outcomes(scenario: Scenario) -> Cases:
    """`paid` follows the last receipt, and a marked or withdrawn wage is never received."""
    excluded_wages = scenario.marked_wages + scenario.withdrawn_wages
    for payroll_id, call in scenario.payroll_lookups:
        last_receipt_time = max(
            find_receipt_time(scenario, wage)
            for wage in scenario.payrolls[payroll_id]
            if wage not in excluded_wages
        )
        is_early = call.reply.get("outcome") == "paid" and call.end_time < last_receipt_time
        yield f"{payroll_id} was paid before its last receipt: {call}" if is_early else None
    for payroll_id, call in dict(scenario.payroll_lookups).items():
        yield compare_values(f"last outcome of {payroll_id}", call.reply.get("outcome"), "paid")
    yield None if scenario.marked_wages else "no wage was marked as paid"
    yield None if scenario.withdrawn_wages else "no wage was withdrawn"
    for wage in excluded_wages:
        yield compare_values(
            "receipt of a marked or withdrawn wage", find_receipt_time(scenario, wage), math.inf
        )
    for call in scenario.outdated_payroll_calls:
        yield compare_values(
            "error_code of an outdated file", call.reply.get("error_code"), "payroll_changed"
        )


def check_cancellations(scenario: Scenario) -> Cases:
    """A cancelled id is final, and its repetition on any device pays nothing."""
    for payment in scenario.cancelled_payments:
        reply = payment.lookups[-1].reply
        yield compare_values(
            f"status and final of {payment.id}",
            (reply.get("status"), reply.get("final")),
            ("cancelled", True),
        )
        yield compare_values(
            f"receipt of {payment.id}", find_receipt_time(scenario, payment), math.inf
        )


def check_invoice_outcomes(scenario: Scenario) -> Cases:
    """A till's `paid` follows the receipt, its `unpaid` has none, and neither is ever revoked."""
    for sale in scenario.checkout.sales:
        receipt_time = find_receipt_time(scenario, sale)
        was_paid = False
        for call in sale.lookups:
            outcome = call.reply.get("outcome", "wait")
            is_true = {
                "paid": receipt_time <= call.end_time,
                "unpaid": receipt_time == math.inf,
                "wait": not was_paid,
            }[outcome]
            was_paid |= outcome == "paid"
            yield None if is_true else f"{sale.id}: receipt_time={receipt_time}, call={call}"
        yield compare_values(f"{sale.id} is paid at the end", was_paid, receipt_time < math.inf)
