"""One function for each promise. Each yields one item for each case: None, or a violation."""

import re
from collections import Counter
from collections.abc import Callable

from .clients import Payment, Snapshot
from .devnet import FEE, NETWORK_DIRECTORY
from .recorder import Call, Cases, Json, parse_amount
from .scenario import Scenario

CONFIRMED_STATUSES = ("saved", "settled", "refunded")
SETTLEMENT_EPOCH_COUNT = 3
TILL_NOTE_AMOUNT = "0.01"


def compare_values(subject: str, actual: object, expected: object) -> str | None:
    return None if actual == expected else f"{subject}: actual={actual}, expected={expected}"


def list_all_payments(scenario: Scenario) -> list[Payment]:
    wages = [wage for wages in scenario.payrolls.values() for wage in wages]
    return scenario.payments + wages + scenario.checkout.sales


def list_final_statuses(scenario: Scenario, payment: Payment) -> list[str]:
    entries = scenario.snapshots[payment.payer.name].entries
    return [entry["status"] for entry in payment.select_entries(entries, "outgoing")]


def is_paid(scenario: Scenario, payment: Payment) -> bool:
    return not payment.is_refund_final or "settled" in list_final_statuses(scenario, payment)


def sum_fees(snapshot: Snapshot) -> int:
    return sum(
        parse_amount(entry["fee"])
        for entry in snapshot.entries
        if entry["status"] in CONFIRMED_STATUSES
    )


def sum_balance(snapshot: Snapshot) -> int:
    return parse_amount(snapshot.balance["private"]) + parse_amount(snapshot.balance["clear"])


def check_exactly_once(scenario: Scenario) -> Cases:
    """A payee has each payment once with its amount, and no other, whatever was repeated."""
    for wallet in scenario.wallets:
        expected = Counter(
            (payment.memo, payment.amount)
            for payment in list_all_payments(scenario)
            if payment.payee is wallet and is_paid(scenario, payment)
        ) + Counter([("", wallet.opening_balance)] if wallet.opening_balance else [])
        actual = Counter(
            (entry["memo"], parse_amount(entry["amount"]))
            for entry in scenario.snapshots[wallet.name].entries
            if entry["direction"] == "incoming"
        )
        for key in expected | actual:
            yield compare_values(f"{wallet.name} receipts of {key}", actual[key], expected[key])
    invoice = scenario.invoice_reply
    yield compare_values("invoice", (invoice["status"], invoice["payment_count"]), ("paid", 1))


def check_conservation(scenario: Scenario) -> Cases:
    """Each balance follows from the clients' intents, and all of it can be spent."""
    paid_payments = [row for row in list_all_payments(scenario) if is_paid(scenario, row)]
    for wallet in scenario.wallets:
        snapshot = scenario.snapshots[wallet.name]
        expected_balance = wallet.opening_balance - sum_fees(snapshot)
        for payment in paid_payments:
            expected_balance += payment.amount * (
                (payment.payee is wallet) - (payment.payer is wallet)
            )
        yield compare_values(f"{wallet.name} balance", sum_balance(snapshot), expected_balance)
        yield compare_values(f"{wallet.name} pending", snapshot.balance["pending"], "0.00")
        closing_balance = scenario.closing_snapshots[wallet.name].balance["private"]
        # The shop's note that records its till stays if it would need a sweep, whose fee it equals.
        has_till_note = wallet is scenario.shop and closing_balance == TILL_NOTE_AMOUNT
        expected = TILL_NOTE_AMOUNT if has_till_note else "0.00"
        yield compare_values(f"{wallet.name} after send --all", closing_balance, expected)
    clear_balance = parse_amount(scenario.snapshots[scenario.shop.name].balance["clear"])
    yield compare_values("shop clear balance", clear_balance, scenario.unshielded_amount)

    snapshots = scenario.closing_snapshots.values()
    fee_total = sum(map(sum_fees, snapshots))
    yield compare_values(
        "all balances and fees",
        sum(map(sum_balance, snapshots)) + fee_total,
        sum(wallet.opening_balance for wallet in scenario.wallets),
    )
    if scenario.devnet.load_rate:
        # The audit's totals then include the generator's transactions.
        return
    fee_total += sum(workload.sum_fees() for workload in scenario.workloads)
    first, last = scenario.audits[0].reply, scenario.audits[-1].reply
    transaction_count = last["transaction_count"] - first["transaction_count"]
    yield compare_values("fees of the audited transactions", transaction_count * FEE, fee_total)
    yield compare_values(
        "growth of the audited clear total",
        parse_amount(last["clear_total"]) - parse_amount(first["clear_total"]),
        fee_total + scenario.unshielded_amount,
    )


def check_mint_or_refund(scenario: Scenario) -> Cases:
    """A burn to a stopped shard is refunded, or reaches the payee; a disclosure agrees."""
    refund_count = 0
    for payment, verification in scenario.disclosures:
        statuses = list_final_statuses(scenario, payment)
        entries = scenario.snapshots[payment.payee.name].entries
        receipt_count = len(payment.select_entries(entries, "incoming"))
        refund_count += statuses.count("refunded")
        yield compare_values(
            f"mints and refunds of {payment.id}", receipt_count + statuses.count("refunded"), 1
        )
        reply = verification.reply
        yield compare_values(
            f"disclosure of {payment.id}",
            (parse_amount(reply["amount"]), reply["memo"]) if "amount" in reply else None,
            (payment.amount, payment.memo) if receipt_count else None,
        )
    yield None if refund_count else "nothing was refunded, although shard-1 was down"


def check_unpaid_wages(scenario: Scenario) -> Cases:
    """Every copy of the employer lists a refunded wage until it is paid again."""
    for snapshot in scenario.refund_snapshots:
        expected = sorted(
            wage.amount
            for wages in scenario.payrolls.values()
            for wage in wages
            if {row["status"] for row in wage.select_entries(snapshot.entries, "outgoing")}
            - {"failed"}
            == {"refunded"}
        )
        actual = sorted(parse_amount(row["amount"]) for row in snapshot.balance["unpaid_wages"])
        yield compare_values("unpaid wages after the outage", actual, expected)
        yield None if expected else "no wage was refunded, although shard-1 was down"
    for name, snapshot in [*scenario.snapshots.items(), *scenario.restored_snapshots]:
        yield compare_values(f"{name} unpaid wages", snapshot.balance["unpaid_wages"], [])


def check_durability(scenario: Scenario) -> Cases:
    """Whatever a wallet ever showed as confirmed is in a wallet restored after all faults."""
    for name, restored in scenario.restored_snapshots:
        wallet = next(wallet for wallet in scenario.wallets if wallet.name == name)
        observations = {
            (entry["direction"], entry["memo"], entry["amount"], entry["height"], entry["status"])
            for device in wallet.list_devices()
            for call in device.history_calls
            for entry in call.reply.get("payments", [])
            if entry["status"] in CONFIRMED_STATUSES and call.end_time <= scenario.restore_time
        }
        for payment in scenario.payments:
            for attempt in payment.attempts if payment.payer is wallet else []:
                observations |= {
                    ("outgoing", payment.memo, None, int(line.split()[-1]), "saved")
                    for _, line in attempt.call.stderr_lines
                    if line.startswith("Saved in block ")
                }
        for direction, memo, amount, height, status in observations:
            is_present = any(
                (entry["direction"], entry["memo"]) == (direction, memo)
                and amount in (None, entry["amount"])
                and height in (None, entry["height"])
                and status in ("saved", entry["status"])
                for entry in restored.entries
            )
            yield None if is_present else f"{name} lost {direction} {memo}: {status} at {height}"


def check_own_view(scenario: Scenario) -> Cases:
    """After a confirmation, every history of the paying device lists it.

    While the network is healthy, so do those of the payer's other devices and of the payee's.
    """
    for payment in scenario.payments:
        confirmations = [
            attempt
            for attempt in payment.attempts
            if attempt.call.reply.get("status") in CONFIRMED_STATUSES
        ]
        views = [
            (device, call, "outgoing")
            for device in payment.payer.list_devices()
            for call in device.history_calls
            if any(
                call.start_time >= attempt.call.end_time
                and (attempt.device is device or find_window(scenario, call))
                for attempt in confirmations
            )
        ]
        views += [
            (device, call, "incoming")
            for attempt in payment.attempts
            for device, call in attempt.payee_histories
            if find_window(scenario, call)
        ]
        for wallet, call, direction in views:
            entries = payment.select_entries(call.reply.get("payments", []), direction)
            is_listed = any(entry["status"] in CONFIRMED_STATUSES for entry in entries)
            cause = call.reply.get("error", entries)
            yield None if is_listed else f"{wallet.name} does not list {payment.id}: {cause}"


def check_restore(scenario: Scenario) -> Cases:
    """A second device and a restored wallet equal the original, also after repeating its ids."""

    def count_entries(snapshot: Snapshot) -> Counter[tuple[str, ...]]:
        keys = ("id", "part_index", "direction", "kind", "amount", "fee", "status", "to", "memo")
        return Counter(
            tuple(str(entry[key]) for key in keys)
            for entry in snapshot.entries
            if entry["status"] in CONFIRMED_STATUSES
        )

    for name, restored in scenario.restored_snapshots:
        original = scenario.snapshots[name]
        for key in ("private", "clear", "pending"):
            yield compare_values(f"{name} {key}", restored.balance[key], original.balance[key])
        actual, expected = count_entries(restored), count_entries(original)
        yield compare_values(f"{name} entries", list(actual - expected), list(expected - actual))


def find_window(scenario: Scenario, call: Call) -> str | None:
    """Returns the name of the healthy window that contains `call`."""
    for name, (start_time, end_time) in scenario.healthy_windows.items():
        if start_time <= call.start_time and call.end_time <= end_time:
            return name
    return None


def measure_settlement(scenario: Scenario) -> dict[str, list[tuple[str, float]]]:
    """Returns, by healthy window, the epochs from "Submitted" until `send` reports `settled`.

    It covers the cross-shard payments of scan wallets that were submitted at least 3 epochs
    before the window's end. Any other status counts as infinite. A light wallet is left out,
    because its submission may lose against that of its other device.
    """
    epoch_seconds = scenario.recorder.epoch_seconds
    latencies: dict[str, list[tuple[str, float]]] = {name: [] for name in scenario.healthy_windows}
    for payment in scenario.payments:
        if payment.payer.is_light or payment.payer.shard == payment.payee.shard:
            continue
        for call in (attempt.call for attempt in payment.attempts):
            submit_time = call.find_line_time("Submitted")
            if submit_time is None or call.exit_status < 0 or "saved" in call.arguments:
                continue
            latency = (call.end_time - submit_time) / epoch_seconds
            if call.reply.get("status") != "settled":
                latency = float("inf")
            for name, (start_time, end_time) in scenario.healthy_windows.items():
                if start_time <= submit_time <= end_time - SETTLEMENT_EPOCH_COUNT * epoch_seconds:
                    latencies[name].append((payment.id, latency))
    return latencies


def check_settlement_time(scenario: Scenario) -> Cases:
    """With 7 nodes of each committee, a cross-shard payment settles within 3 epochs."""
    for name, latencies in measure_settlement(scenario).items():
        if not latencies:
            yield f"no cross-shard payment was submitted in {name}"
        for payment_id, latency in latencies:
            is_late = latency > SETTLEMENT_EPOCH_COUNT
            yield f"{payment_id} took {latency:.2f} epochs in {name}" if is_late else None


def check_audit(scenario: Scenario) -> Cases:
    """`shardnote audit` passes before and after the faults, with the same supply."""
    for audit in scenario.audits:
        yield None if audit.exit_status == 0 and audit.reply["ok"] else str(audit.reply)
        yield compare_values(
            "supply", audit.reply.get("supply"), scenario.audits[0].reply.get("supply")
        )


def check_exit_statuses(scenario: Scenario) -> Cases:
    """Every command that the check did not kill exits with 0, or with 1 and a JSON reply."""
    for call in scenario.recorder.calls:
        is_expected = call.exit_status == -9 or (call.exit_status in (0, 1) and bool(call.reply))
        yield None if is_expected else f"{call.arguments}: exit_status={call.exit_status}"


def check_crashes(scenario: Scenario) -> Cases:
    """No process has panicked, or was restarted by its supervisor."""
    directory = scenario.recorder.directory / NETWORK_DIRECTORY / "processes"
    for name in scenario.devnet.list_processes():
        yield f"{name} has restarted" if name in scenario.devnet.crashed_names else None
        for path in (directory / name).glob("log*"):
            yield f"{path} has a panic" if b"panicked" in path.read_bytes() else None


def check_load(scenario: Scenario) -> Cases:
    """The generator ran to its end, and its own checker found nothing.

    That checker cannot open the wallets' transactions and notes. Its total therefore exceeds the
    supply by their fees, and by the unshielded amount if that falls into its run.
    """
    fee_total = sum(map(sum_fees, scenario.snapshots.values()))
    fee_total += sum(workload.sum_fees() for workload in scenario.workloads)
    for call in scenario.load_calls:
        reply = call.reply
        yield None if reply.get("outcomes", {}).get("settled") else f"no load: {reply}"
        for violation in reply.get("violations", []):
            if match := re.search(r"sum to total=(\d+); expected supply=(\d+)", violation):
                excess = int(match[1]) - int(match[2])
                unshielded_amounts = (0, scenario.unshielded_amount)
                is_explained = any(
                    0 <= excess - amount <= fee_total for amount in unshielded_amounts
                )
                yield None if is_explained else violation
            elif not violation.startswith("unknown_transaction:"):
                yield violation


def summarize_outcomes(scenario: Scenario) -> Json:
    """Counts the results of all `send` commands."""
    calls = [attempt.call for payment in scenario.payments for attempt in payment.attempts]
    return Counter(
        "killed" if call.exit_status < 0 else call.reply.get("status", "refused") for call in calls
    )


CHECKS: dict[str, Callable[[Scenario], Cases]] = {
    "saved_is_never_lost": check_durability,
    "conservation": check_conservation,
    "exactly_once": check_exactly_once,
    "mint_or_refund": check_mint_or_refund,
    "unpaid_wages": check_unpaid_wages,
    "settlement_time": check_settlement_time,
    "own_view": check_own_view,
    "restore": check_restore,
    "audit": check_audit,
    "exit_status": check_exit_statuses,
    "crashes": check_crashes,
}
